#pragma once

#include <cstdint>
#include <optional>

#include "simulation/physics/island_table.hpp"

namespace tickarena::physics {

struct Workspace;

// Position corrections do work against gravity and springs. What an island's kinetic energy cannot
// pay for is charged to BodyProperties::energy_reserve. Energies are doubled, and are a mass times
// two Fixed velocities.

/// An island may regain 1 / kEnergyReserveDivisor of the energy that it has or has dissipated.
inline constexpr int64_t kEnergyReserveDivisor = 64;

/// Other islands do not use their reserves.
[[nodiscard]] inline bool can_store_energy(const State& state, const Island& island) {
  return island.joints.count != 0 || state.settings.gravity != Vector2{};
}

/// Sets BodyProperties::energy_reserve of all of the island's bodies.
void set_energy_reserves(State& state, const Workspace& workspace, const Island& island,
                         int64_t reserve);

/// Replaces kUnsettledEnergyReserve by zero in each body without an open joint or a deep overlap.
/// Precedes any modification of the step's manifolds.
void activate_energy_reserves(State& state, const Workspace& workspace);

/// Returns nothing while the island's corrections are unlimited.
[[nodiscard]] std::optional<Int128> sum_energy_reserves(const State& state,
                                                        const Workspace& workspace,
                                                        const Island& island);

/// Subtracts `gain` from a limited reserve. A loss repays a debt in full, and beyond that counts by
/// 1 / kEnergyReserveDivisor.
void charge_energy_reserves(State& state, const Workspace& workspace, const Island& island,
                            Int128 gain);

/// Adds `bodies`, whose corrections would have overdrawn their reserves, to
/// State::uncorrected_bodies. They would otherwise repeat the same step indefinitely.
void suspend_corrections(State& state, IndexRange bodies);

/// Removes the awake bodies whose corrections are affordable again from State::uncorrected_bodies.
void resume_corrections(State& state);

[[nodiscard]] bool has_uncorrected_body(const State& state, IndexRange bodies);

/// Returns true if a constraint between the two bodies only keeps its position error constant.
[[nodiscard]] inline bool are_corrections_suspended(const State& state, BodyIndex index_a,
                                                    BodyIndex index_b) {
  return state.uncorrected_bodies.contains(index_a) || state.uncorrected_bodies.contains(index_b);
}

/// Returns the island's potential energy above the origin, or above its lowest body if that is
/// lower.
[[nodiscard]] Int128 compute_potential_energy(const State& state, IndexRange bodies);

}  // namespace tickarena::physics
