#include "dst/growth_schedule.hpp"

namespace tickarena::dst {

void add_sequencers_with_slow_links(Harness& harness) {
  const auto set_delays = [&](Duration delay_max) {
    for (const SimulatedNode* gateway : harness.cluster.select_nodes(NodeRole::kGateway)) {
      for (const SimulatedNode* sequencer : harness.cluster.select_nodes(NodeRole::kSequencer)) {
        harness.simulation.get_network().set_delay(
            gateway->machine->get_host(), sequencer->machine->get_host(),
            delay_max * harness.random.draw_between(1, 4) / 4);
      }
    }
  };
  set_delays(400ms);
  for (int count = 0; count < 2; ++count) {
    harness.run_for(1s);
    harness.cluster.add_node(NodeRole::kSequencer);
  }
  harness.run_for(3s);
  set_delays(0ms);
}

}  // namespace tickarena::dst
