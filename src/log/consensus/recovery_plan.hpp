#pragma once

#include <optional>

#include "base/ids.hpp"
#include "base/time.hpp"
#include "proto/recovery.pb.h"

namespace tickarena {

/// Returns false for the controller's own plan, which its survivor proposes and may give up. The
/// controller has committed every other one.
[[nodiscard]] inline bool is_plan_committed(const pb::RecoveryPlan& plan) {
  return plan.partition_id() != kControllerPartitionId.value;
}

/// The compare-and-swap of a forced recovery: returns `request` with its generation, or nothing if
/// the operator confirmed it without knowing of `current_generation`.
[[nodiscard]] std::optional<pb::RecoveryPlan> make_recovery_plan(
    const pb::RecoveryPlan& request, uint64_t current_generation,
    std::chrono::sys_seconds wall_time);

}  // namespace tickarena
