#include <gmock/gmock.h>

#include "cluster/lateness.hpp"
#include "cluster/load_warnings.hpp"
#include "cluster/sequencer_load.hpp"
#include "cluster/simulator_load.hpp"

namespace tickarena {
namespace {

using testing::ElementsAre;
using testing::HasSubstr;
using testing::IsEmpty;

pb::NodeLoad& add_loaded_node(pb::ClusterMap& map, pb::NodeRole role) {
  pb::NodeEntry& node = *map.add_nodes();
  node.mutable_description()->set_node_id(map.nodes_size());
  node.mutable_description()->set_role(role);
  node.set_is_alive(true);
  node.mutable_load()->set_core_count(1);
  return *node.mutable_load();
}

TEST(Load, LateShareFollowsRecentSamplesAndDecaysWithoutAny) {
  DurationHistogram histogram;
  LatenessMeter meter(kTickAgeMax);
  for (int index = 0; index < 10'000; ++index) {
    histogram.record(index % 4 == 0 ? kTickAgeMax + 1us : kTickAgeMax);
  }
  meter.add_samples(histogram, 250ms);
  EXPECT_NEAR(meter.get_late_share(), 0.25, 0.01);
  for (int index = 0; index < 80; ++index) {
    meter.add_samples(histogram, 250ms);
  }
  EXPECT_LT(meter.get_late_share(), 0.01);
}

TEST(Load, NodesThatTogetherSaturateSharedCoresRefuseArenas) {
  pb::ClusterMap map;
  const auto add_node = [&](pb::NodeRole role, uint64_t cpu_set_id) {
    pb::NodeLoad& load = add_loaded_node(map, role);
    load.set_core_count(4);
    load.set_cpu_set_id(cpu_set_id);
    load.set_replica_core_count(0.9F);
    load.set_busy_core_count(0.9F);
    load.set_mean_busy_core_count(0.9F);
  };
  add_node(pb::NODE_ROLE_SEQUENCER, 1);
  add_node(pb::NODE_ROLE_SIMULATOR, 1);
  add_node(pb::NODE_ROLE_SIMULATOR, 1);
  // Neither a gateway's replays nor another host count.
  add_node(pb::NODE_ROLE_GATEWAY, 1);
  add_node(pb::NODE_ROLE_ROUTER, 2);
  EXPECT_TRUE(check_simulator_capacity(map));

  add_node(pb::NODE_ROLE_ROUTER, 1);
  EXPECT_FALSE(check_simulator_capacity(map));
  EXPECT_THAT(find_load_warnings(map), ElementsAre(HasSubstr("cores that nodes [2, 3] run on")));
}

TEST(Load, FractionalCpuQuotaLowersTheCapacity) {
  pb::ClusterMap map;
  pb::NodeLoad& sequencer = add_loaded_node(map, pb::NODE_ROLE_SEQUENCER);
  pb::NodeLoad& simulator = add_loaded_node(map, pb::NODE_ROLE_SIMULATOR);
  sequencer.set_main_loop_utilization(0.4F);
  simulator.set_replica_core_count(0.4F);
  simulator.set_busy_core_count(0.4F);
  EXPECT_THAT(find_load_warnings(map), IsEmpty());
  sequencer.set_throttled_core_count(0.5F);
  simulator.set_throttled_core_count(0.5F);
  EXPECT_FALSE(check_sequencer_capacity(map.nodes(0)));
  EXPECT_THAT(find_load_warnings(map), ElementsAre(HasSubstr("0.4 of 0.5 simulator cores"),
                                                   HasSubstr("start only below 30%")));
}

TEST(Load, ArenasAreRefusedOnceHalfOfARoleLacksMemory) {
  pb::ClusterMap map;
  add_loaded_node(map, pb::NODE_ROLE_ROUTER).set_memory_utilization(0.9F);
  add_loaded_node(map, pb::NODE_ROLE_ROUTER);
  pb::NodeLoad& last_router = add_loaded_node(map, pb::NODE_ROLE_ROUTER);
  EXPECT_TRUE(check_simulator_capacity(map));
  EXPECT_THAT(find_load_warnings(map), ElementsAre("node_id=1 uses 90% of its memory limit"));
  last_router.set_memory_utilization(0.9F);
  const Result<void> capacity = check_simulator_capacity(map);
  ASSERT_FALSE(capacity);
  EXPECT_THAT(capacity.error().message, HasSubstr("nodes [1, 3] use more than 85%"));
}

TEST(Load, WarningsNameSlowDisksAndLateTicksOfLiveNodes) {
  pb::ClusterMap map;
  add_loaded_node(map, pb::NODE_ROLE_SEQUENCER).set_slow_sync_share(0.5F);
  add_loaded_node(map, pb::NODE_ROLE_SIMULATOR).set_late_tick_share(0.2F);
  add_loaded_node(map, pb::NODE_ROLE_SIMULATOR).set_late_tick_share(0.01F);
  add_loaded_node(map, pb::NODE_ROLE_SIMULATOR).set_late_tick_share(1);
  map.mutable_nodes(3)->set_is_alive(false);
  EXPECT_THAT(find_load_warnings(map),
              ElementsAre(HasSubstr("node_id=1 has a slow disk: 50%"),
                          HasSubstr("node_id=2 or an earlier stage is overloaded: 20%")));
}

}  // namespace
}  // namespace tickarena
