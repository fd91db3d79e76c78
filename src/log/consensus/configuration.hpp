#pragma once

#include <algorithm>
#include <functional>
#include <set>
#include <vector>

#include "base/ids.hpp"
#include "base/log_generation.hpp"
#include "proto/consensus.pb.h"

namespace tickarena::raft {

using NodeSet = std::set<NodeId>;
using NodePredicate = std::function<bool(NodeId)>;

/// The members of a partition. Empty on a new member that has not received any entry.
struct Configuration {
  NodeSet voter_ids;
  /// Not empty during a membership change (joint consensus).
  NodeSet old_voter_ids;
  NodeSet learner_ids;
  /// True if the voters may be fewer than the replication factor: a forced recovery leaves one, and
  /// release 0.1.0 stored stopped voters as learners. No leader serves under such a configuration.
  bool is_reduced = false;

  [[nodiscard]] bool is_empty() const { return voter_ids.empty(); }
  [[nodiscard]] bool is_joint() const { return !old_voter_ids.empty(); }
  [[nodiscard]] bool is_voter(NodeId node_id) const {
    return voter_ids.contains(node_id) || old_voter_ids.contains(node_id);
  }
  [[nodiscard]] bool is_member(NodeId node_id) const {
    return is_voter(node_id) || learner_ids.contains(node_id);
  }
  /// Returns the old and the new voters.
  [[nodiscard]] NodeSet get_all_voters() const;
  [[nodiscard]] NodeSet get_members() const;

  /// Returns the highest value that `get_value` reaches on a majority of each voter set.
  [[nodiscard]] uint64_t find_quorum_value(const std::function<uint64_t(NodeId)>& get_value) const;
  /// Returns true if `predicate` holds for a majority of each voter set.
  [[nodiscard]] bool has_quorum(const NodePredicate& predicate) const;

  bool operator==(const Configuration&) const = default;
};

/// The end of a log. A greater position is a better log in an election.
struct Position {
  Term term;
  LogIndex index;

  auto operator<=>(const Position&) const = default;
};

/// A committed position and the configuration in effect there.
struct SnapshotMetadata {
  Position position;
  Configuration configuration;
  /// That of the EntryDigest at `position`, or 0 if unknown.
  uint64_t payload_hash = 0;
};

constexpr size_t get_majority_size(size_t voter_count) {
  return voter_count / 2 + 1;
}

/// A forced recovery starts a new generation of terms. Logs of different generations may disagree
/// on committed entries, so a member that sees a newer generation discards its log.
using tickarena::get_generation;
using tickarena::kGenerationShift;

[[nodiscard]] Configuration decode(const pb::LogConfiguration& message);
[[nodiscard]] Position decode(const pb::LogPosition& message);
[[nodiscard]] SnapshotMetadata decode(const pb::SnapshotMetadata& message);
void encode(const Configuration& configuration, pb::LogConfiguration& message);
void encode(Position position, pb::LogPosition& message);
void encode(const SnapshotMetadata& metadata, pb::SnapshotMetadata& message);

}  // namespace tickarena::raft
