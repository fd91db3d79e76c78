#pragma once

#include <array>
#include <cstdint>
#include <span>
#include <string_view>

#include "simulation/frozen/physics/engine.hpp"

namespace tickarena::frozen::physics {

/// A scene that exhausts work budgets, which the runs of frozen_runs.hpp are too small to do.
struct BudgetRun {
  std::string_view name;
  Settings settings;
  void (*populate_engine)(Engine& engine);
  uint32_t step_count;
  /// The results of release 0.3.0 for engine versions 1, 2 and 3, which never change.
  std::array<uint64_t, 3> expected_hashes;
};

[[nodiscard]] std::span<const BudgetRun> get_budget_runs();
[[nodiscard]] uint64_t compute_budget_run_hash(const BudgetRun& run, EngineVersion version);

}  // namespace tickarena::frozen::physics
