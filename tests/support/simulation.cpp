#include "support/simulation.hpp"

namespace tickarena {

Simulation::Simulation(const SimulationOptions& options)
    : options_(options), random_(options.seed), network_(events_, random_, options_) {}

Simulation::~Simulation() {
  for (const auto& machine : machines_) {
    machine->kill_process();
  }
}

SimulatedMachine& Simulation::add_machine(const std::string& host) {
  return *machines_.emplace_back(std::make_unique<SimulatedMachine>(*this, host));
}

void Simulation::run_for(Duration duration) {
  poll_processes();
  advance_to(get_time() + duration);
}

void Simulation::advance_to(Instant end_time) {
  while (events_.run_next(end_time)) {
  }
}

bool Simulation::run_until(const std::function<bool()>& condition, Duration timeout) {
  poll_processes();
  const Instant end_time = get_time() + timeout;
  while (!condition()) {
    if (get_time() >= end_time) {
      return false;
    }
    advance_to(std::min(end_time, get_time() + 1ms));
  }
  return true;
}

void Simulation::schedule(Duration delay, Task task) {
  events_.schedule(get_time() + delay, std::move(task));
}

void Simulation::poll_processes() {
  for (const auto& machine : machines_) {
    machine->request_poll();
  }
}

}  // namespace tickarena
