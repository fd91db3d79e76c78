#pragma once

#include <functional>
#include <memory>
#include <string>
#include <vector>

#include "support/event_queue.hpp"
#include "support/simulated_machine.hpp"
#include "support/simulated_network.hpp"
#include "support/simulation_options.hpp"

namespace tickarena {

/// Machines, their disks and the network between them, on one thread and a virtual clock. The same
/// options and calls give the same run.
///
///     Simulation simulation({.seed = 7});
///     SimulatedMachine& machine = simulation.add_machine("a");
///     Environment& environment = machine.start_process();
///     auto& network = machine.emplace<PeerNetwork>(environment, NodeId{1}, "test");
///     ASSERT_TRUE(network.listen("a:1"));
///     simulation.run_for(1s);
///     machine.cut_power();  // Destroys `network`.
class Simulation {
 public:
  explicit Simulation(const SimulationOptions& options = {});
  ~Simulation();

  /// Adds a machine whose addresses are "`host`:port".
  SimulatedMachine& add_machine(const std::string& host);

  void run_for(Duration duration);
  /// As run_for(), but polls only the processes that asked for it (SimulatedMachine::request_poll).
  void advance_to(Instant end_time);
  /// Runs until `condition` holds, checking it every simulated millisecond. Returns false after
  /// `timeout`.
  [[nodiscard]] bool run_until(const std::function<bool()>& condition, Duration timeout);
  /// Runs `task` after `delay`, outside any process.
  void schedule(Duration delay, Task task);

  /// Returns the true time. Each machine's clock has its own offset.
  [[nodiscard]] Instant get_time() const { return events_.get_time(); }
  [[nodiscard]] const SimulationOptions& get_options() const { return options_; }
  /// Returns the machine whose process is executing, or null.
  [[nodiscard]] const SimulatedMachine* get_active_machine() const { return active_machine_; }
  SimulatedNetwork& get_network() { return network_; }
  Random& get_random() { return random_; }

 private:
  friend class SimulatedMachine;

  /// Polls every process, because test code may have called into a core since the last run.
  void poll_processes();

  SimulationOptions options_;
  Random random_;
  EventQueue events_;
  SimulatedNetwork network_;
  std::vector<std::unique_ptr<SimulatedMachine>> machines_;
  const SimulatedMachine* active_machine_ = nullptr;
};

}  // namespace tickarena
