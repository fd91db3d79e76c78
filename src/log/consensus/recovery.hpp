#pragma once

#include <map>
#include <optional>

#include "log/consensus/member_state.hpp"

namespace tickarena::raft {

/// Learns from peers what this member may have promised before it started, whatever its disk says.
///
/// The outcome is a term, in which the member must not vote, and a log floor: a position that
/// covers every committed entry that it may have acknowledged. Until its own log reaches the floor
/// it does not campaign and votes as if that log were its own. A member whose restart marker
/// is valid needs no floor, only a majority that knows of no later incarnation. docs/log.md gives
/// the argument.
class Recovery {
 public:
  struct Answer {
    uint64_t round = 0;
    Term term;
    Position last;
    Configuration configuration;
    Position committed;
    bool is_recovered = false;
    bool is_intact = false;
    bool has_recovered_on_disk = false;
    bool has_log = false;
    bool has_foreign_data = false;
    Position lost_position;
    bool has_known_history = false;
    pb::RecoveryPlan synced_plan;
  };

  /// `tombstone` is where this node last left the partition, if it ever did.
  Recovery(MemberState& state, SnapshotMetadata tombstone);

  /// False until enough peers have answered. The member then neither votes nor acknowledges.
  [[nodiscard]] bool has_floor() const { return floor_.has_value(); }
  [[nodiscard]] Position get_floor() const { return *floor_; }
  /// True once the log has reached the floor.
  [[nodiscard]] bool is_complete() const { return is_complete_; }
  [[nodiscard]] const std::map<NodeId, Answer>& get_answers() const { return answers_; }
  /// Returns the best answer so far, this member's own included.
  [[nodiscard]] Answer find_best_answer() const { return select_best_answer(false); }
  /// Returns the voters whose answers are missing.
  [[nodiscard]] NodeSet find_missing_voters() const;
  /// Returns those of find_missing_voters() that are down.
  [[nodiscard]] NodeSet find_unreachable_voters() const;
  /// Returns the voters that have lost their disk, or entries that no log has, if they are a
  /// majority. The best remaining log may then lack committed entries, so only a forced recovery
  /// continues it.
  [[nodiscard]] NodeSet find_wiped_majority() const;
  /// Returns true if this member or a responder has skipped a WAL segment.
  [[nodiscard]] bool has_unreadable_segment() const;
  /// Returns true if no known member has an entry, and the partition must not start empty.
  [[nodiscard]] bool lacks_every_log() const;
  /// Returns the nodes that have answered with data of another history or log.
  [[nodiscard]] NodeSet find_foreign_nodes() const;

  /// Merges a peer's crash vector, and returns the members whose incarnation has changed.
  std::vector<NodeId> merge_crash_vector(const CrashVector& crash_vector);
  /// Bans the current incarnations of `node_ids`, if this recovery lacks only their answers, and
  /// returns whether it does. Fails if too few members with a log would remain.
  Result<bool> declare_lost(const NodeSet& node_ids, bool is_dry_run);
  /// Returns true if declare_lost() is refused although most members are reachable, as when release
  /// 0.1.0 has demoted a voter.
  [[nodiscard]] bool needs_unreachable_minority() const;

  void fill_response(pb::RecoveryResponse& response) const;
  /// Adds a node to ask: one that has contacted this member knows of its partition.
  void add_contact(NodeId node_id);
  /// Returns the term to adopt if this answer has established the floor.
  std::optional<Term> add_answer(NodeId node_id, const pb::RaftMessage& message);
  /// As add_answer(), for a member that may need no answer because it is the only voter.
  std::optional<Term> evaluate_answers();
  /// Checks whether the log has reached the floor.
  void update_completion();
  /// Gives up what unreachable members may hold.
  void force_completion();

  /// Asks the peers again at once.
  void expedite() { next_request_time_ = {}; }
  /// Sends the requests that are due, and returns the time of the next call. A member with a floor
  /// also asks while it has no leader: that is how it learns that it was removed, or that the only
  /// copy of the uncommitted entries up to its floor is gone.
  /// With `includes_plan`, the recipients store MemberState::plan.
  Instant send_requests(bool includes_plan);

 private:
  void start_incarnation();
  [[nodiscard]] bool is_lost(NodeId node_id) const;
  /// Returns false only if the log of `node_id` is known to be empty.
  [[nodiscard]] bool has_entries(NodeId node_id) const;
  [[nodiscard]] bool has_log_majority_without(const NodeSet& missing_ids) const;
  /// Returns true if this member is the sole voter after a forced recovery, on a disk that may be
  /// old.
  [[nodiscard]] bool is_unverified_survivor(const Configuration& configuration) const;
  /// Returns the nodes that must answer as if they voted, because `configuration` has so few voters
  /// that their majority may be damaged. Usually none.
  [[nodiscard]] NodeSet get_full_member_set(const Configuration& configuration) const;
  [[nodiscard]] Answer make_own_answer() const;
  [[nodiscard]] Answer select_best_answer(bool requires_countable) const;
  [[nodiscard]] const Answer* find_countable_answer(NodeId node_id) const;
  [[nodiscard]] bool has_enough_answers(const NodeSet& voter_ids) const;

  MemberState& state_;
  SnapshotMetadata tombstone_;
  std::map<NodeId, Answer> answers_;
  NodeSet contact_ids_;
  std::optional<Position> floor_;
  bool is_complete_ = false;
  Instant next_request_time_{};
};

}  // namespace tickarena::raft
