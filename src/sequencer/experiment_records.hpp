#pragma once

#include "base/error.hpp"
#include "proto/partition.pb.h"

namespace tickarena {

/// Per arena; a further save fails with kLimitExceeded. It decides the effect of a log entry, so a
/// change needs a new kPartitionFormatVersion.
inline constexpr int kExperimentCountMax = 100;

/// Applies `record`, which saves or deletes an experiment, and returns that experiment. Changes
/// nothing on failure.
Result<pb::Experiment> change_experiments(pb::ArenaRecord& arena, const pb::ControlRecord& record);

}  // namespace tickarena
