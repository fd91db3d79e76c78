#pragma once

#include <map>
#include <set>
#include <string>

#include "app/migration/inventory.hpp"
#include "base/cluster_history.hpp"
#include "log/consensus/configuration.hpp"

namespace tickarena {

struct DirectoryPlan {
  /// The nodes whose directories share an arena with this one, which proves a common origin.
  raft::NodeSet matching_node_ids;
  /// Blobs of which another member has a different, intact and at least equally current copy.
  std::set<BlobKey> removed_blobs;
  /// Blobs that no member has, except in this directory's unverified quarantine.
  std::set<BlobKey> restored_blobs;
  /// Copies of lost blobs that may be another cluster's. They go to, or stay in, that quarantine.
  std::set<BlobKey> withheld_blobs;
  /// The initial voters of each partition that an earlier release left without a first entry.
  std::map<PartitionId, raft::NodeSet> unfinished_creations;
};

struct MigrationPlan {
  /// Identifies the directories and the ends of their logs. A migration does not change it.
  std::string code;
  ClusterHistoryId history_id;
  /// False if all directories are stamped and no quarantined blob is needed.
  bool has_changes = false;
  std::map<NodeId, DirectoryPlan> directories;
  /// The members that have an empty log only because their partition has committed nothing.
  std::map<PartitionId, raft::NodeSet> waiting_member_ids;
};

/// Returns the same plan on every host, and after an interrupted migration. Performs no I/O.
///
/// Fails with kConflict if the directories cannot be those of one cluster, and with
/// kInvalidArgument unless each member has a directory with data or is in `missing_node_ids`.
/// With `are_blobs_attested`, no blob is withheld.
Result<MigrationPlan> plan_migration(const Inventories& inventories,
                                     const raft::NodeSet& missing_node_ids,
                                     bool are_blobs_attested = false);

}  // namespace tickarena
