#include "cluster/load_warnings.hpp"

#include <gmock/gmock.h>

#include "classroom_cluster.hpp"

namespace tickarena {
namespace {

TEST(LoadWarnings, GatewayNamesTheSlowDiskUntilItRecovers) {
  ClassroomCluster test(1, {}, 3);
  const auto find_warnings = [&] {
    return find_load_warnings(
        test.cluster.select_nodes(NodeRole::kGateway)[0]->node->get_cluster().get_map());
  };
  test.simulation.run_for(2s);
  EXPECT_THAT(find_warnings(), testing::IsEmpty());

  const dst::SimulatedNode& sequencer = *test.cluster.select_nodes(NodeRole::kSequencer)[0];
  for (int stall_index = 0; stall_index < 100; ++stall_index) {
    sequencer.machine->set_disk_hung(true);
    test.simulation.run_for(30ms);
    sequencer.machine->set_disk_hung(false);
    test.simulation.run_for(3ms);
  }
  const std::vector<std::string> warnings = find_warnings();
  EXPECT_THAT(warnings, testing::Contains(testing::HasSubstr("slow disk")).Times(1));
  EXPECT_THAT(warnings, testing::Contains(testing::StartsWith(
                            fmt::format("node_id={} has a slow disk", sequencer.config.node_id))));

  test.simulation.run_for(10s);
  EXPECT_THAT(find_warnings(), testing::IsEmpty());
}

}  // namespace
}  // namespace tickarena
