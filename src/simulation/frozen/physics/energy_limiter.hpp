#pragma once

#include <cstdint>
#include <vector>

#include "simulation/frozen/physics/energy_balance.hpp"

namespace tickarena::frozen::physics {

struct Workspace;

/// Keeps the kernels from adding kinetic energy to an island. The push-out of a deep
/// overlap can wedge a body out at a speed that the relaxation cannot take back, and a taut chain
/// is unstable.
class EnergyLimiter {
 public:
  EnergyLimiter();

  /// Selects the refined islands that have a contact, but no spring, running motor or moving
  /// kinematic body. Follows MechanismSelector::classify_islands().
  void select_islands(const State& state, Workspace& workspace);
  [[nodiscard]] bool has_islands() const { return !members_.empty(); }

  /// Follows the relaxation, and needs Workspace::impact_bodies. Scales the velocity changes that
  /// the constraints of an island have caused in this substep, which conserves its momentum.
  void limit_energies(const State& state, Workspace& workspace);

 private:
  struct Member {
    uint16_t index = 0;
    uint16_t root = 0;
  };

  std::vector<Member> members_;
  /// By Member::root.
  std::vector<EnergyBalance> balances_ = std::vector<EnergyBalance>(kBodyCountMax);
};

}  // namespace tickarena::frozen::physics
