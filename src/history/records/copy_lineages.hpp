#pragma once

#include <span>

#include "base/release.hpp"
#include "proto/partition.pb.h"

/// ArenaRecord.copy_lineages, which proves after a restore that an older backup is an earlier state
/// of the arena. The record itself cannot show that once a program has dropped its versions.
namespace tickarena {

/// Returns the lineage, without a history_id, of a partition whose leaderships ended at
/// `positions`.
[[nodiscard]] pb::CopyLineage make_copy_lineage(std::span<const pb::LineagePosition> positions);

/// Adds `lineage` as that of the copy `arena` itself, as it is read for a backup.
void append_copy_lineage(pb::ArenaRecord& arena, pb::CopyLineage lineage, ClusterVersion version);

/// Bounds the lineages of `arena`, which is being restored. Cluster version 5 keeps none.
void trim_copy_lineages(pb::ArenaRecord& arena, ClusterVersion version);

/// True if `current` or a copy that it was restored from once had the state `stored` of a backup.
[[nodiscard]] bool has_passed_through(const pb::ArenaRecord& current,
                                      const pb::ArenaRecord& stored);

}  // namespace tickarena
