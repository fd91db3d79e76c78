// One RaftMember, driven message by message, for races that a simulated cluster rarely produces.

#include "log/consensus/raft_member.hpp"

#include <gtest/gtest.h>

#include "base/random.hpp"

namespace tickarena::raft {
namespace {

constexpr NodeId kSelf{1};

/// Node 1 of a partition, started on an empty disk.
class ScriptedMember final : private RaftContext {
 public:
  explicit ScriptedMember(uint32_t voter_count) {
    for (NodeId node_id{1}; node_id.value <= voter_count; node_id = node_id.next()) {
      configuration_.voter_ids.insert(node_id);
    }
    member_.set_initial_voters(configuration_.voter_ids);
    run_for({});
  }

  /// Polls the member after `delay` and completes its write.
  void run_for(Duration delay) {
    now_ += delay;
    member_.poll();
    while (member_.needs_write()) {
      pb::WalRecord record;
      member_.begin_write(record);
      member_.finish_write();
      member_.poll();
    }
  }

  /// Returns a response of `sender` to the latest round. Each sender has a constant crash vector.
  [[nodiscard]] pb::RaftMessage make_response(uint32_t sender, uint64_t term) const {
    pb::RaftMessage message;
    message.set_term(term);
    message.set_round(request_round_);
    message.set_crash_vector_hash(sender);
    return message;
  }

  [[nodiscard]] pb::RaftMessage make_answer(uint32_t sender, uint64_t term,
                                            Position last = {}) const {
    pb::RaftMessage message = make_response(sender, term);
    encode(last, *message.mutable_recovery_response()->mutable_last());
    encode(configuration_, *message.mutable_recovery_response()->mutable_configuration());
    return message;
  }

  [[nodiscard]] pb::RaftMessage make_vote(uint32_t sender, bool is_pre_vote) const {
    pb::RaftMessage message = make_response(sender, member_.get_term().value);
    message.mutable_vote_response()->set_is_granted(true);
    message.mutable_vote_response()->set_is_pre_vote(is_pre_vote);
    return message;
  }

  void receive(uint32_t sender, pb::RaftMessage message) {
    member_.receive(NodeId{sender}, message);
    run_for({});
  }

  /// Lets every other voter answer twice, because its first crash vector voids the round.
  void answer_recovery(uint64_t term, Position last = {}) {
    for (int pass = 0; pass < 2; ++pass) {
      for (uint32_t sender = 2; sender <= configuration_.voter_ids.size(); ++sender) {
        receive(sender, make_answer(sender, term, last));
      }
    }
  }

  bool request_vote(uint32_t sender, uint64_t term, Position last = {}) {
    pb::RaftMessage message;
    message.set_term(term);
    encode(last, *message.mutable_vote_request()->mutable_last());
    is_vote_granted_ = false;
    receive(sender, message);
    return is_vote_granted_;
  }

  [[nodiscard]] MemberRole get_role() const { return member_.get_status().role; }

 private:
  [[nodiscard]] Instant get_time() const override { return now_; }
  uint64_t generate_random() override { return random_.draw(); }
  bool is_alive(NodeId /*node_id*/) override { return true; }
  [[nodiscard]] bool has_send_capacity(NodeId /*node_id*/, Lane /*lane*/) const override {
    return true;
  }

  void send(NodeId /*node_id*/, pb::RaftMessage&& message, Lane /*lane*/) override {
    if (message.has_vote_response()) {
      is_vote_granted_ = message.vote_response().is_granted();
    } else {
      request_round_ = message.round();
    }
  }

  LogOptions options_;
  Instant now_{1h};
  Random random_{1};
  Configuration configuration_;
  uint64_t request_round_ = 0;
  bool is_vote_granted_ = false;
  RaftMember member_{*this, options_, PartitionId{1}, kSelf, {}, {}};
};

TEST(RaftMember, VotesOnlyAfterRecoveryAndNotInTheAdoptedTerm) {
  ScriptedMember member(3);
  EXPECT_FALSE(member.request_vote(2, 5));
  member.answer_recovery(5);
  EXPECT_FALSE(member.request_vote(2, 5));
  EXPECT_TRUE(member.request_vote(2, 6));
  EXPECT_FALSE(member.request_vote(3, 6));
}

TEST(RaftMember, VotesAsIfItHeldTheBestAnsweredLog) {
  ScriptedMember member(3);
  member.answer_recovery(5, {Term{5}, LogIndex{10}});
  EXPECT_FALSE(member.request_vote(2, 6, {Term{5}, LogIndex{9}}));
  EXPECT_TRUE(member.request_vote(3, 6, {Term{5}, LogIndex{10}}));
}

TEST(RaftMember, LowersItsFloorWhenNoMemberHoldsTheUncommittedEntriesAnyMore) {
  ScriptedMember member(3);
  member.answer_recovery(5, {Term{5}, LogIndex{10}});
  member.run_for(1s);
  member.answer_recovery(5, {Term{5}, LogIndex{9}});
  EXPECT_TRUE(member.request_vote(2, 6, {Term{5}, LogIndex{9}}));
}

TEST(RaftMember, IgnoresAnswersToAnEarlierProcess) {
  ScriptedMember member(3);
  for (const uint32_t sender : {2, 3, 2, 3}) {
    pb::RaftMessage answer = member.make_answer(sender, 0);
    answer.set_round(answer.round() + 1'000'000);
    member.receive(sender, answer);
  }
  EXPECT_EQ(member.get_role(), MemberRole::kRecovering);
}

TEST(RaftMember, CountsVotesAgainOnceAVoterHasSeenARestart) {
  ScriptedMember member(5);
  member.answer_recovery(0);
  member.receive(2, member.make_vote(2, true));
  member.receive(3, member.make_vote(3, true));
  member.receive(2, member.make_vote(2, false));

  const auto make_vote_after_restart = [&] {
    pb::RaftMessage vote = member.make_vote(3, false);
    vote.set_crash_vector_hash(33);
    return vote;
  };
  member.receive(3, make_vote_after_restart());
  member.receive(3, make_vote_after_restart());
  EXPECT_EQ(member.get_role(), MemberRole::kCandidate);
  member.receive(2, member.make_vote(2, false));
  EXPECT_EQ(member.get_role(), MemberRole::kLeader);
}

}  // namespace
}  // namespace tickarena::raft
