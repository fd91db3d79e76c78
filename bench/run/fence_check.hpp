#pragma once

#include "bench/fault_analysis.hpp"
#include "bench/plan.hpp"

namespace tickarena::bench {

/// Fails unless each `diverge` has a fence on its simulator, and each fence is on such a simulator.
[[nodiscard]] Result<void> match_fences(std::span<const InjectedFault> faults,
                                        std::span<const NodeId> fenced_node_ids);

/// Calls match_fences() with the fences of all arenas, if `faults` has a `diverge`.
[[nodiscard]] Result<void> check_fences(const Plan& plan, std::span<const InjectedFault> faults);

}  // namespace tickarena::bench
