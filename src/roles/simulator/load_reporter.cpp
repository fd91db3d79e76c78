#include "roles/simulator/load_reporter.hpp"

#include <algorithm>
#include <utility>

#include "cluster/simulator_load.hpp"

namespace tickarena {
namespace {

/// An arena without a new tick for this long is held.
constexpr Duration kHoldDetectionDelay = 200ms;
/// After this, the measured cost limits the reservation, so that an overestimate ends.
constexpr Duration kStartDuration = 1500ms;
constexpr Duration kEstablishedAge = 8s;
/// A class's cost can double within this time.
constexpr Duration kGrowthDuration = 30s;

}  // namespace

void LoadReporter::add_replica(const pb::ReplicaAssignment& assignment, Instant now) {
  replicas_[{assignment.arena_id()}] = {.tick_cost = assignment.expected_tick_cost_us() * 1us,
                                        .memory_kib = assignment.expected_memory_kib(),
                                        .assigned_at = now};
}

void LoadReporter::add_usage(ArenaId arena_id, const ReplicaUsage& usage, Instant now,
                             pb::SimulatorLoad& load) {
  Reservation& reservation = replicas_.at(arena_id);
  const Duration age = now - reservation.assigned_at;
  old_replica_count_ += age >= kEstablishedAge ? 1 : 0;
  if (std::exchange(reservation.committed_tick, usage.committed_tick) != usage.committed_tick) {
    reservation.ticked_at = now;
  }
  Duration cost = usage.tick_cost;
  if (age < kGrowthDuration && (!usage.is_live || age < kStartDuration)) {
    cost = std::max(cost, reservation.tick_cost);
    load.set_reserved_memory_mib(
        load.reserved_memory_mib() +
        (usage.is_live ? 0 : static_cast<float>(reservation.memory_kib) / 1024));
  } else if (now - reservation.ticked_at >= kHoldDetectionDelay) {
    return;
  } else if (age < kGrowthDuration) {
    const Duration growth = cost * ((kGrowthDuration - age) / 1s) / (kGrowthDuration / 1s);
    cost = std::clamp(reservation.tick_cost, cost, cost + growth);
  }
  const double core_count = get_replica_core_count(cost);
  load.set_reserved_core_count(
      load.reserved_core_count() +
      static_cast<float>(core_count - get_replica_core_count(usage.tick_cost)));
  if (cost >= kHotTickCost) {
    load.set_hot_core_count(load.hot_core_count() + static_cast<float>(std::min(1.0, core_count)));
  }
}

void LoadReporter::end_report(pb::SimulatorLoad& load) {
  is_established_ = 2 * std::exchange(old_replica_count_, 0) > replicas_.size() ||
                    (is_established_ && !replicas_.empty());
  load.set_is_established(is_established_);
}

}  // namespace tickarena
