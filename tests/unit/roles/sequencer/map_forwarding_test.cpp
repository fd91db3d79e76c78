#include "sequencer_fixture.hpp"

namespace tickarena {
namespace {

using MapForwarding = SequencerFixture;

TEST_F(MapForwarding, SequencerThatIsCutFromTheControllersLeaderLearnsOfANewSimulator) {
  start_cluster();
  const NodeId controller_id = get_gateway().find_leader(kControllerPartitionId).value();
  const NodeId cut_id{controller_id.value % 3 + 1};
  const std::string& controller_host = get_machine(controller_id).get_host();
  simulation.get_network().set_blocked(controller_host, get_machine(cut_id).get_host(), true);
  simulation.get_network().set_blocked(get_machine(cut_id).get_host(), controller_host, true);
  simulation.run_for(5s);
  const NodeId simulator_id{kFirstSimulatorId.value + 3};
  start_node(simulator_id);
  simulation.run_for(3s);
  EXPECT_NE(clusters[cut_id]->find_node(simulator_id), nullptr);
}

}  // namespace
}  // namespace tickarena
