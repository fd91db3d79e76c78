#include "bench/workload.hpp"
#include "bench/shard_assignment.hpp"

#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include "base/text_file.hpp"
#include "bench/cluster_sizing.hpp"
#include "bench/fault_targets.hpp"
#include "bench/plan.hpp"

namespace tickarena::bench {
namespace {

using ::testing::ElementsAre;
using ::testing::HasSubstr;

Workload load_workload(const std::string& name) {
  const auto path = std::filesystem::path(TICKARENA_WORKLOAD_DIRECTORY) / name;
  return parse_workload(read_text_file(path, 1 << 20).value()).value();
}

Result<Workload> parse_with_keys(std::string_view group_keys, std::string_view root_keys = "") {
  return parse_workload(fmt::format(
      R"({{"name": "w", "seed": 1, "duration_s": 10, "warmup_s": 2, {} "arena_groups":
          [{{{} "name": "g", "count": 4, "scene": {{"kind": "field", "bodies": 5}}}}]}})",
      root_keys, group_keys));
}

TEST(Workload, EvaluatesDistributions) {
  const Workload workload = parse_with_keys(R"("spectators": {"uniform": [3, 5]},
      "students": {"zipf": {"max": 100, "min": 15, "exponent": 1.5}},)")
                                .value();
  std::vector<uint32_t> student_counts;
  for (const ArenaLoad& arena : workload.arenas) {
    student_counts.push_back(arena.student_count);
    EXPECT_GE(arena.spectator_count, 3);
    EXPECT_LE(arena.spectator_count, 5);
  }
  EXPECT_THAT(student_counts, ElementsAre(100, 35, 19, 15));
}

TEST(Workload, ErrorsNameTheKeyAndValue) {
  const auto get_message = [](std::string_view group_keys, std::string_view root_keys = "") {
    const Result<Workload> workload = parse_with_keys(group_keys, root_keys);
    return workload ? "" : workload.error().message;
  };
  EXPECT_THAT(get_message("", R"("speed": 1,)"), HasSubstr("workload.speed is an unknown key"));
  EXPECT_THAT(get_message(R"("slow_viewers": {"fraction": 1, "rate": 1},)"),
              HasSubstr("arena_groups[0].slow_viewers.rate is an unknown key"));
  EXPECT_THAT(get_message(R"("students": -1,)"), HasSubstr("students=-1"));
  EXPECT_THAT(get_message(R"("students": 1.5,)"), HasSubstr("students=1.5 must be an integer"));
  EXPECT_THAT(get_message(R"("students": {"uniform": [5, 3]},)"), HasSubstr("uniform=[5,3]"));
  EXPECT_THAT(get_message(R"("arrival": "burst",)"), HasSubstr("periodic, poisson"));
  EXPECT_THAT(get_message(R"("command_mix": {},)"), HasSubstr("positive weight"));
  EXPECT_THAT(get_message("", R"("faults": [{"at_s": 1, "action": "kill", "role": "router"}],)"),
              HasSubstr("faults[0].target is missing"));
  EXPECT_THAT(get_message("", R"("faults": [{"at_s": 1, "action": "kill", "role": "router",
                                             "target": "random", "scope": "quorum"}],)"),
              HasSubstr("scope=\"quorum\""));
  EXPECT_THAT(get_message("{"), HasSubstr("not valid JSON"));
}

TEST(Workload, NoisyHostsSetTheClusterSize) {
  const Workload workload = load_workload("noisy_hosts.json");
  const LocalClusterOptions cluster =
      choose_cluster_layout(workload, {.cpus = {0, 1}, .open_file_limit = 20'000}, 0)->cluster;
  EXPECT_EQ(cluster.sequencer_count, 7);
  EXPECT_EQ(cluster.simulator_count, 5);
  EXPECT_EQ(cluster.router_count, 4);
  NodeConfig config;
  cluster.customize_config(config);
  EXPECT_EQ(config.cluster.replication_factor, 5);
}

TEST(Plan, EveryClientOfEveryWorkloadIsInOneShardUnderTheOpenFileLimit) {
  for (const auto& entry : std::filesystem::directory_iterator(TICKARENA_WORKLOAD_DIRECTORY)) {
    const Workload workload = load_workload(entry.path().filename());
    std::map<std::pair<size_t, bool>, uint32_t> client_counts;
    for (const auto& shard :
         assign_shards(workload, std::vector<ArenaId>(workload.arenas.size()),
                       {.host_count = 3, .core_count = 2, .open_file_limit = 20'000})) {
      uint32_t socket_count = 0;
      for (const pb::PlannedBlock& block : shard.blocks()) {
        client_counts[{block.arena_index(), block.has_students()}] += block.client_count();
        socket_count += block.client_count() * (block.has_students() ? 2 : 1);
      }
      EXPECT_LE(socket_count, 10'000) << entry;
    }
    for (size_t index = 0; index < workload.arenas.size(); ++index) {
      const ArenaLoad& arena = workload.arenas[index];
      EXPECT_EQ((client_counts[{index, true}]), arena.student_count) << entry;
      EXPECT_EQ((client_counts[{index, false}]), arena.spectator_count + arena.surge_count)
          << entry;
    }
  }
}

TEST(ClusterSizing, LeavesRoomForDisplacedViewersAndReservesRouterCores) {
  const MachineResources machine{{0, 1, 2, 3, 4, 5}, 20'000};
  EXPECT_EQ(choose_cluster_layout(load_workload("smoke.json"), machine, 0)->cluster.router_count,
            2);
  const ClusterLayout layout =
      choose_cluster_layout(load_workload("router_crash.json"), machine, 4).value();
  EXPECT_EQ(layout.cluster.router_count, 4);
  EXPECT_THAT(layout.cluster.cpu_affinity.at(NodeRole::kRouter), ElementsAre(2, 3, 4, 5));
  EXPECT_THAT(layout.generator_cpus, ElementsAre(0, 1));
  EXPECT_FALSE(layout.cluster.enable_fault_injection);
  EXPECT_FALSE(choose_cluster_layout(load_workload("smoke.json"), machine, 7));
}

TEST(FaultTargets, FollowLoadAndScope) {
  Plan plan{.workload = load_workload("smoke.json")};
  for (uint64_t index = 0; index < plan.workload.arenas.size(); ++index) {
    plan.message.add_arenas()->set_arena_id(make_arena_id({index == 0 ? 1U : 2U}, index + 1).value);
  }
  const std::vector<TargetCandidate> candidates = {
      {{1}, NodeRole::kSequencer, "a"}, {{2}, NodeRole::kSequencer, "b"},
      {{3}, NodeRole::kSequencer, "c"}, {{4}, NodeRole::kSequencer, "a"},
      {{5}, NodeRole::kRouter, "a"},    {{6}, NodeRole::kRouter, "b"},
      {{7}, NodeRole::kRouter, "c"}};
  ClusterLoad load;
  load.status.partitions = {{{1}, {2}, {{2}, {3}, {4}}}, {{2}, {1}, {{1}, {2}, {3}}}};
  load.status.nodes = {{.id = {5}, .viewer_count = 10}, {.id = {7}, .viewer_count = 30}};
  Random random(1);
  const auto select = [&](const Fault& fault) {
    return select_targets(plan, fault, candidates, load, random);
  };
  EXPECT_THAT(select({}), ElementsAre(NodeId{2}));
  EXPECT_THAT(select({.scope = FaultScope::kMachine}), ElementsAre(NodeId{2}, NodeId{6}));
  EXPECT_THAT(select({.scope = FaultScope::kQuorum}), ElementsAre(NodeId{2}, NodeId{3}));
  EXPECT_THAT(
      select({.role = NodeRole::kRouter, .scope = FaultScope::kViewers, .viewer_count = 35}),
      ElementsAre(NodeId{7}, NodeId{5}));
  EXPECT_THAT(select({.role = NodeRole::kGateway}), ElementsAre());
}

}  // namespace
}  // namespace tickarena::bench
