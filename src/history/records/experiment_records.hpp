#pragma once

#include "base/error.hpp"
#include "proto/partition.pb.h"

namespace tickarena {

/// Per arena; a further save fails with kLimitExceeded. It decides the effect of a log entry, so a
/// change needs a new kPartitionFormatVersion.
inline constexpr int kExperimentCountMax = 100;

/// Applies `record`, which saves or deletes an experiment, and returns that experiment. Changes
/// nothing on failure. The caller updates the blobs.
Result<pb::Experiment> change_experiments(pb::ArenaRecord& arena, const pb::ControlRecord& record);

/// Returns null if `arena` has no such experiment.
[[nodiscard]] const pb::Experiment* find_experiment(const pb::ArenaRecord& arena,
                                                    uint64_t experiment_id);

/// Drops the segments that end before the arena's first_tick and that no experiment overlaps.
void drop_unused_segments(pb::ArenaRecord& arena);
/// Drops the kept checkpoints before the arena's first_tick that lie in no experiment.
void drop_unused_checkpoints(pb::ArenaRecord& arena);

}  // namespace tickarena
