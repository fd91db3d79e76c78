#include "log/consensus/recovery_plan.hpp"

#include <algorithm>

namespace tickarena {
namespace {

/// Leaves room for later generations after a clock that is far ahead.
constexpr int64_t kClockGenerationMax = UINT32_MAX - (1 << 20);

}  // namespace

std::optional<pb::RecoveryPlan> make_recovery_plan(const pb::RecoveryPlan& request,
                                                   uint64_t current_generation,
                                                   std::chrono::sys_seconds wall_time) {
  if (current_generation > request.previous_generation()) {
    return std::nullopt;
  }
  // Backups and clients outlast the loss of every copy of a plan, and identify ticks by generation.
  const uint64_t clock_generation =
      std::clamp<int64_t>(wall_time.time_since_epoch().count(), 0, kClockGenerationMax);
  pb::RecoveryPlan plan = request;
  plan.set_generation(std::max(request.previous_generation() + 1, clock_generation));
  return plan;
}

}  // namespace tickarena
