#include "roles/sequencer/leadership/hash_verifier.hpp"

#include <gmock/gmock.h>

namespace tickarena {
namespace {

class HashVerifierTest : public testing::Test {
 protected:
  HashVerifierTest() {
    for (const uint32_t replica_id : {1, 2, 3}) {
      verifier.add_replica({replica_id});
    }
  }

  void report_hashes(uint32_t replica_id, uint64_t first_tick,
                     const std::vector<uint64_t>& state_hashes, uint64_t frame_hash = 0) {
    pb::HashReport report;
    report.set_replica_id(replica_id);
    report.set_first_tick(first_tick);
    for (const uint64_t state_hash : state_hashes) {
      report.add_state_hashes(state_hash);
      report.add_frame_hashes(frame_hash);
    }
    verifier.add_report(report, committed_tick);
  }

  Tick committed_tick{13};
  HashVerifier verifier{Tick{10}};
};

TEST_F(HashVerifierTest, RepeatedReportOfOneReplicaVerifiesNothing) {
  report_hashes(1, 11, {1, 2});
  report_hashes(1, 11, {1, 2});
  report_hashes(4, 11, {1, 2});
  EXPECT_EQ(verifier.get_verified_tick(), Tick{10});
}

TEST_F(HashVerifierTest, OnlyContiguousCommittedTicksAreVerified) {
  report_hashes(1, 10, {0, 1, 2, 3, 4});
  report_hashes(2, 12, {2, 3, 4});
  EXPECT_FALSE(verifier.has_new_hashes());
  report_hashes(2, 11, {1, 2, 3, 4});
  google::protobuf::RepeatedField<uint64_t> hashes;
  verifier.take_new_hashes(hashes);
  EXPECT_THAT(hashes, testing::ElementsAre(1, 2, 3));
}

TEST_F(HashVerifierTest, LateReplicaWithAnotherFrameHashDiverges) {
  report_hashes(1, 11, {1, 2});
  report_hashes(2, 11, {1, 2});
  report_hashes(3, 11, {1});
  EXPECT_FALSE(verifier.has_diverged_replica());
  report_hashes(3, 12, {2}, 9);
  EXPECT_EQ(verifier.find_replica({3})->diverged_tick, Tick{12});
}

TEST_F(HashVerifierTest, ReplicaThatLagsBySecondsDivergesAtItsFirstWrongTick) {
  committed_tick = {310};
  report_hashes(1, 11, std::vector<uint64_t>(300, 1));
  report_hashes(2, 11, std::vector<uint64_t>(300, 1));
  report_hashes(3, 11, std::vector<uint64_t>(300, 9));
  EXPECT_EQ(verifier.find_replica({3})->diverged_tick, Tick{11});
}

TEST_F(HashVerifierTest, ReplicaThatLagsBeyondTheRecentHashesDivergesAtItsFirstWrongTick) {
  committed_tick = {610};
  report_hashes(1, 11, std::vector<uint64_t>(600, 1));
  report_hashes(2, 11, std::vector<uint64_t>(600, 1));
  report_hashes(3, 11, std::vector<uint64_t>(600, 9));
  EXPECT_EQ(verifier.find_replica({3})->diverged_tick, Tick{11});
}

TEST_F(HashVerifierTest, MatchedTickShowsWhetherADivergenceMayBeginEarlier) {
  committed_tick = {5010};
  verifier.add_replica({4});
  report_hashes(3, 11, {1});
  report_hashes(1, 11, std::vector<uint64_t>(5000, 1));
  report_hashes(2, 11, std::vector<uint64_t>(5000, 1));
  report_hashes(3, 12, std::vector<uint64_t>(4999, 9));
  EXPECT_EQ(verifier.find_replica({3})->matched_tick, Tick{11});
  EXPECT_EQ(verifier.find_replica({3})->diverged_tick, Tick{915});
  report_hashes(4, 5000, {1, 9});
  EXPECT_EQ(verifier.find_replica({4})->matched_tick, Tick{5000});
  EXPECT_EQ(verifier.find_replica({4})->diverged_tick, Tick{5001});
}

TEST_F(HashVerifierTest, ThirdReplicaDecidesATieAndTheLoserStopsCounting) {
  report_hashes(1, 11, {1, 2});
  report_hashes(2, 11, {9, 2});
  EXPECT_TRUE(verifier.is_tied());
  report_hashes(3, 11, {1});
  EXPECT_EQ(verifier.find_replica({2})->diverged_tick, Tick{11});
  report_hashes(2, 12, {2});
  EXPECT_EQ(verifier.get_verified_tick(), Tick{11});
}

TEST_F(HashVerifierTest, RemovedReplicaDoesNotCount) {
  report_hashes(1, 11, {1});
  verifier.remove_replica({1});
  report_hashes(2, 11, {1});
  EXPECT_EQ(verifier.get_verified_tick(), Tick{10});
}

}  // namespace
}  // namespace tickarena
