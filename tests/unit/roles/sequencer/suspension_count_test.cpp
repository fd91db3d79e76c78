#include "member_fixture.hpp"
#include "roles/sequencer/state/arena_catalog.hpp"

namespace tickarena {
namespace {

/// The count behind the alert TickarenaArenaSuspended.
class SuspensionCount : public Members {
 protected:
  uint32_t get_suspended_arena_count() {
    const NodeId leader_id = wait_for_leader();
    simulation.run_for(3s);
    return clusters.at(leader_id)->find_partition(kPartitionId)->load().suspended_arena_count();
  }
};

TEST_F(SuspensionCount, IncludesAnUnusedOrArchivedArenaUntilItsDeletion) {
  options.archival_delay = 10s;
  start_cluster();
  for (const auto& [node_id, simulator] : simulators) {
    simulator->fails_scenes = true;
  }
  const FakeGateway::Handle& handle = open_session({});
  EXPECT_EQ(get_suspended_arena_count(), 1);
  get_gateway().close_session(handle);
  EXPECT_EQ(get_suspended_arena_count(), 1);

  wait_until([&] { return count_files(kSequencerIds[0], ".record.") != 0; }, 60s);
  EXPECT_EQ(get_suspended_arena_count(), 1);

  // The ticks of another arena cause snapshots, from which a restart loads the catalog.
  const ArenaId suspended_id = std::exchange(arena_id, {create_arena("other").arena().arena_id()});
  for (const auto& [node_id, simulator] : simulators) {
    simulator->fails_scenes = false;
  }
  watch_arena();
  simulation.run_for(60s);
  for (const NodeId node_id : kSequencerIds) {
    restart_node(node_id);
  }
  simulation.run_for(5s);
  EXPECT_EQ(get_suspended_arena_count(), 1);

  arena_id = suspended_id;
  get_gateway().set_watched(wait_for_leader(), arena_id, true);
  EXPECT_EQ(get_suspended_arena_count(), 1);
  ASSERT_EQ(delete_arena().error_message(), "");
  EXPECT_EQ(get_suspended_arena_count(), 0);
}

TEST(SuspendedArena, ImportIsNoFault) {
  pb::ArenaRecord record;
  record.set_first_tick(1);
  record.mutable_tail()->set_first_tick(1);
  record.set_is_suspended(true);
  EXPECT_TRUE(is_suspended_by_fault(summarize_arena(record)));
  record.mutable_properties()->set_is_imported(true);
  EXPECT_FALSE(is_suspended_by_fault(summarize_arena(record)));
}

}  // namespace
}  // namespace tickarena
