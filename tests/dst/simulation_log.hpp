#pragma once

#include "support/simulation.hpp"

namespace tickarena::dst {

/// While it exists, log messages start with the time and the active host of a simulation.
class SimulationLog {
 public:
  explicit SimulationLog(const Simulation& simulation);
  SimulationLog(const SimulationLog&) = delete;
  SimulationLog& operator=(const SimulationLog&) = delete;
  ~SimulationLog();
};

}  // namespace tickarena::dst
