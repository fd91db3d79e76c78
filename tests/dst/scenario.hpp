#pragma once

#include <functional>
#include <set>
#include <string>
#include <vector>

#include "dst/record.hpp"

namespace tickarena::dst {

struct ScenarioResult {
  std::vector<Violation> violations;
  /// The record_coverage() names that the run reached.
  std::set<std::string, std::less<>> branches;
  /// Equal for equal seeds.
  uint64_t trace_hash = 0;
  uint64_t acknowledged_count = 0;
  uint64_t frame_count = 0;
};

/// Returns "none" and the names of the fault sequences that can precede a run's random faults.
[[nodiscard]] std::vector<std::string> list_schedule_names();

/// Runs the cluster, clients and faults that `seed` determines, heals the faults, demands
/// progress, and checks every promise. Log messages carry the simulated time and host.
/// `seed` also selects the schedule if `schedule_name` is empty. `on_time_advanced` follows each
/// step of simulated time.
[[nodiscard]] ScenarioResult run_scenario(uint64_t seed, std::string_view schedule_name,
                                          std::function<void()> on_time_advanced = {});

}  // namespace tickarena::dst
