#include <gmock/gmock.h>

#include "cluster/load_warnings.hpp"
#include "member_fixture.hpp"

namespace tickarena {
namespace {

class Retention : public Members {
 protected:
  Retention() { options.archival_delay = 4s; }

  /// Unlike an inspection, a listing loads no arena.
  std::optional<pb::ArenaDescription> find_listed_arena() {
    pb::ArenaRequest request;
    request.mutable_list();
    const pb::ArenaResponse response = call_leader(request);
    for (const pb::ArenaDescription& arena : response.list().arenas()) {
      if (arena.arena_id() == arena_id.value) {
        return arena;
      }
    }
    return std::nullopt;
  }

  void run_and_archive_arena() {
    start_members();
    simulation.run_for(40s);
    get_gateway().set_watched(wait_for_leader(), arena_id, false);
    simulation.run_for(70s);
    ASSERT_EQ(count_files(node_a, ".record."), 1);
  }

  /// Applies changed `options`.
  void restart_sequencers() {
    for (const NodeId node_id : kSequencerIds) {
      get_machine(node_id).kill_process();
      start_node(node_id);
    }
  }
};

TEST_F(Retention, ArchivedArenaIsTrimmedOnceAndStillExpiresOnTime) {
  run_and_archive_arena();
  simulation.run_for(95s);
  options.history_retention_ticks = 600;
  options.arena_retention = 150s;
  restart_sequencers();
  simulation.run_for(40s);
  EXPECT_GT(find_listed_arena().value().first_tick(), 1);
  EXPECT_EQ(count_files(node_a, ".record.2"), 1);
  simulation.run_for(25s);
  EXPECT_FALSE(find_listed_arena());
}

TEST_F(Retention, LostCheckpointsDoNotStopTheTrimsOfAnotherArena) {
  options.archival_delay = 1h;
  start_members();
  const ArenaId damaged_id = arena_id;
  arena_id = {create_arena("second").arena().arena_id()};
  ASSERT_GT(arena_id, damaged_id);
  watch_arena();
  get_gateway().set_watched(node_a, damaged_id, false);
  simulation.run_for(70s);
  for (const NodeId node_id : kSequencerIds) {
    get_machine(node_id).kill_process();
    auto image = get_machine(node_id).get_disk().copy_image();
    std::erase_if(image, [&](const auto& file) {
      return file.first.find(fmt::format("/{}.checkpoint.", damaged_id)) != std::string::npos;
    });
    get_machine(node_id).get_disk().restore_image(image);
  }
  options.history_retention_ticks = 600;
  std::ranges::for_each(kSequencerIds, [&](NodeId node_id) { start_node(node_id); });
  simulation.run_for(40s);
  EXPECT_GT(inspect_arena().first_tick(), 1);
}

TEST_F(Retention, TrimKeepsTheCheckpointsOfAnExperimentUntilItIsDeleted) {
  options.history_retention_ticks = 2400;
  start_members();
  simulation.run_for(35s);
  const uint64_t experiment_id = save_experiment("long", 1, 2000).experiment().experiment_id();
  simulation.run_for(60s);
  ASSERT_GT(inspect_arena().first_tick(), 2000);

  pb::ArenaRequest request;
  request.mutable_export_history()->set_arena_id(arena_id.value);
  request.mutable_export_history()->set_experiment_id(experiment_id);
  request.mutable_export_history()->set_first_tick(2000);
  request.mutable_export_history()->set_is_from_checkpoint(true);
  pb::HistoryPage page;
  ASSERT_TRUE(page.ParseFromString(call_leader(request).history()));
  EXPECT_GT(page.first_tick(), 1000);

  const std::string name = fmt::format(".checkpoint.{}", page.first_tick() - 1);
  ASSERT_EQ(count_files(node_a, name), 1);
  delete_experiment(experiment_id);
  simulation.run_for(1s);
  EXPECT_EQ(count_files(node_a, name), 0);
}

TEST_F(Retention, OneClockThatIsAheadDeletesNothing) {
  options.arena_retention = 24h;
  start_cluster();
  simulation.run_for(10s);
  get_machine(wait_for_leader()).set_wall_clock_offset(48h);
  simulation.run_for(20s);
  EXPECT_TRUE(find_listed_arena());
  EXPECT_THAT(find_load_warnings(clusters[kGatewayId]->get_map()),
              testing::Contains(testing::HasSubstr("clock")));

  for (const NodeId node_id : kSequencerIds) {
    get_machine(node_id).set_wall_clock_offset(48h);
  }
  simulation.run_for(20s);
  EXPECT_FALSE(find_listed_arena());
}

TEST_F(Retention, OneClockThatWasBehindDeletesNothing) {
  options.arena_retention = 24h;
  start_cluster();
  get_machine(wait_for_leader()).set_wall_clock_offset(-48h);
  simulation.run_for(10s);
  get_machine(wait_for_leader()).set_wall_clock_offset(0s);
  simulation.run_for(20s);
  EXPECT_TRUE(find_listed_arena());
}

TEST_F(Retention, OneClockThatWasBehindDeletesNothingWhileAnotherMemberIsDown) {
  options.arena_retention = 24h;
  start_cluster();
  const NodeId leader_id = wait_for_leader();
  get_machine(leader_id).set_wall_clock_offset(-48h);
  restart_sequencers();
  get_machine({leader_id.value % 3 + 1}).kill_process();
  simulation.run_for(20s);
  ASSERT_EQ(wait_for_leader(), leader_id);
  ASSERT_EQ(count_files(leader_id, ".record."), 1);
  get_machine(leader_id).set_wall_clock_offset(0s);
  simulation.run_for(20s);
  EXPECT_TRUE(find_listed_arena());
}

TEST_F(Retention, LastReportOfADeadMemberConfirmsNoClockThatIsBehind) {
  options.arena_retention = 24h;
  options.archival_delay = 20s;
  start_cluster();
  simulation.run_for(3s);
  const NodeId leader_id = wait_for_leader();
  const NodeId dead_id{leader_id.value % 3 + 1};
  get_machine(dead_id).kill_process();
  get_machine({dead_id.value % 3 + 1}).set_wall_clock_offset(48h);
  simulation.run_for(40s);
  ASSERT_EQ(wait_for_leader(), leader_id);
  ASSERT_EQ(count_files(leader_id, ".record."), 1);
  get_machine(leader_id).set_wall_clock_offset(48h);
  simulation.run_for(20s);
  EXPECT_TRUE(find_listed_arena());
}

}  // namespace
}  // namespace tickarena
