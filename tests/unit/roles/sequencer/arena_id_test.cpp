#include "base/limits.hpp"
#include "member_fixture.hpp"
#include "roles/sequencer/state/arena_id_allocator.hpp"

namespace tickarena {
namespace {

constexpr PartitionId kPartitionId{1};

TEST(ArenaIdAllocator, SnapshotOfVersionOneMarksItsIdsAsUsed) {
  pb::SequencerSnapshot snapshot;
  snapshot.set_last_serial_number(2);
  ArenaIdAllocator allocator(kPartitionId);
  allocator.load_state(snapshot);
  EXPECT_TRUE(allocator.is_used(make_arena_id(kPartitionId, 2)));
  EXPECT_FALSE(allocator.is_used(make_arena_id(kPartitionId, 3)));
  EXPECT_EQ(allocator.allocate_sequential_id({}), make_arena_id(kPartitionId, 3));
}

TEST(ArenaIdAllocator, LoadedStateContinuesAlike) {
  ArenaIdAllocator allocator(kPartitionId);
  for (uint64_t step = 1; step < 20; ++step) {
    const ArenaId used_id = allocator.allocate_id();
    if (step % 2 == 0) {
      allocator.begin_leadership(step);
    }
    if (step % 3 == 0) {
      allocator.reserve_lost_serial_numbers();
    }
    pb::SequencerSnapshot snapshot;
    allocator.save_state(snapshot);
    ArenaIdAllocator loaded(kPartitionId);
    loaded.load_state(snapshot);
    EXPECT_TRUE(loaded.is_used(used_id));
    EXPECT_EQ(loaded.allocate_id(), allocator.allocate_id());
  }
}

TEST(ArenaIdAllocator, IdsAscendAndStayExactAsJsonNumbers) {
  ArenaIdAllocator allocator(kPartitionId);
  ArenaId previous_id;
  for (uint64_t term = 1; term <= 100'000; ++term) {
    allocator.begin_leadership(term);
    if (term % 100 == 0) {
      allocator.reserve_lost_serial_numbers();
    }
    const ArenaId arena_id = allocator.allocate_id();
    ASSERT_GT(arena_id, std::exchange(previous_id, arena_id));
  }
  EXPECT_LT(previous_id.value, limits::kArenaIdMax);
}

TEST_F(Members, UncommittedCreationOfAForcedSurvivorDoesNotTakeALostId) {
  has_arena_id_gaps = true;
  start_members();
  SimulatedNetwork& network = simulation.get_network();
  for (const NodeId node_id : {node_b, node_c}) {
    network.set_delay(get_machine(node_a).get_host(), get_machine(node_id).get_host(), 60s);
  }
  pb::ArenaRequest request;
  request.set_partition_id(kPartitionId.value);
  request.mutable_create()->set_idempotency_key("uncommitted");
  request.mutable_create()->set_scene(Bytes(kScene));
  get_gateway().send_request(node_a, request);
  simulation.run_for(100ms);
  get_machine(node_a).kill_process();
  simulation.run_for(2s);
  const uint64_t lost_id = create_arena("lost").arena().arena_id();
  for (const NodeId node_id : {node_b, node_c}) {
    wipe_node(node_id);
    network.set_delay(get_machine(node_a).get_host(), get_machine(node_id).get_host(), 0s);
  }
  start_node(node_a);
  // A node that remembered the successor would make the survivor discard the creation.
  restart_all_but_one_gateway();
  restart_node(kOtherGatewayId);
  simulation.run_for(5s);
  force_recovery(node_a);
  start_node(node_b);
  start_node(node_c);
  simulation.run_for(10s);
  request.mutable_list();
  const pb::ArenaList list = call_leader(request).list();
  ASSERT_EQ(list.arenas_size(), 2);
  EXPECT_EQ(list.arenas(1).idempotency_key(), "uncommitted");
  EXPECT_NE(list.arenas(1).arena_id(), lost_id);
}

pb::ArenaRequest make_keyed_creation(uint32_t partition_count) {
  pb::ArenaRequest request;
  request.set_partition_id(1);
  request.set_partition_count(partition_count);
  request.mutable_create()->set_idempotency_key("request-1");
  request.mutable_create()->set_scene("scene");
  return request;
}

pb::ArenaRequest make_key_search(uint32_t partition_count) {
  pb::ArenaRequest request = make_keyed_creation(partition_count);
  request.mutable_list();
  return request;
}

TEST_F(Members, CreationFromAMapWithFewerPartitionsIsRefused) {
  start_members();
  const uint32_t partition_count = clusters.at(node_a)->get_map().partitions_size();
  ASSERT_GT(partition_count, 1);
  const auto get_error_code = [&](const pb::ArenaRequest& request) {
    return static_cast<ErrorCode>(call_leader(request).error_code());
  };
  EXPECT_EQ(get_error_code(make_keyed_creation(partition_count - 1)), ErrorCode::kOverloaded);
  // This gateway has a newer map than the leader, and may now create the arena elsewhere.
  const int arena_count = call_leader(make_key_search(partition_count + 1)).list().arenas_size();
  EXPECT_EQ(get_error_code(make_keyed_creation(partition_count)), ErrorCode::kOverloaded);
  EXPECT_EQ(call_leader(make_key_search(partition_count)).list().arenas_size(), arena_count);
  simulation.run_for(61s);
  EXPECT_TRUE(call_leader(make_keyed_creation(partition_count)).has_arena());
}

TEST_F(Members, SearchFromAMapWithMorePartitionsDoesNotMissAnUncommittedCreation) {
  start_members();
  const uint32_t partition_count = clusters.at(node_a)->get_map().partitions_size();
  const int arena_count = call_leader(make_key_search(partition_count)).list().arenas_size();
  get_gateway().send_request(wait_for_leader(), make_keyed_creation(partition_count));
  EXPECT_EQ(call_leader(make_key_search(partition_count + 1)).list().arenas_size(),
            arena_count + 1);
}

/// A gateway has searched for a key with a map of one more partition than any member knows.
class AddedPartition : public Members {
 protected:
  AddedPartition() {
    start_members();
    partition_count = clusters.at(node_a)->get_map().partitions_size();
    EXPECT_TRUE(call_leader(make_key_search(partition_count + 1)).has_list());
  }

  /// Leaves the members without a controller that could confirm their map.
  void disconnect_controller() {
    simulation.run_for(log_options.transfer_delay + 5s);
    const ClusterClient& cluster = *clusters.at(wait_for_leader());
    clusters.at(cluster.find_leader(kControllerPartitionId).value())
        ->announce_leadership(kControllerPartitionId, {cluster.get_map().term()}, false);
    wait_until([&] { return !cluster.find_leader(kControllerPartitionId); });
  }

  void expect_outdated_creations_refused() {
    for (int attempt = 0; attempt < 2; ++attempt) {
      const pb::ArenaResponse response = call_leader(make_keyed_creation(partition_count));
      EXPECT_EQ(static_cast<ErrorCode>(response.error_code()), ErrorCode::kOverloaded);
      simulation.run_for(61s);
    }
    EXPECT_TRUE(call_leader(make_keyed_creation(partition_count + 1)).has_arena());
  }

  uint32_t partition_count = 0;
};

TEST_F(AddedPartition, LeaderRefusesOutdatedCreationsWhileItsMapIsUnconfirmed) {
  disconnect_controller();
  expect_outdated_creations_refused();
}

TEST_F(AddedPartition, NewLeaderRefusesOutdatedCreations) {
  get_machine(node_a).kill_process();
  disconnect_controller();
  expect_outdated_creations_refused();
}

TEST_F(AddedPartition, LeaderFromASnapshotRefusesOutdatedCreations) {
  for (const NodeId node_id : {node_a, node_b, node_c}) {
    log_hosts.at(node_id)->request_snapshot(kPartitionId);
  }
  simulation.run_for(10s);
  for (const NodeId node_id : {node_a, node_b, node_c}) {
    restart_node(node_id);
  }
  disconnect_controller();
  expect_outdated_creations_refused();
}

/// A forced recovery can lose the added partition.
TEST_F(AddedPartition, CreationIsAcceptedOnceTheControllerConfirmsFewerPartitions) {
  get_machine(node_a).kill_process();
  simulation.run_for(5s);
  EXPECT_FALSE(call_leader(make_keyed_creation(partition_count)).has_arena());
  simulation.run_for(100ms);
  EXPECT_TRUE(call_leader(make_key_search(partition_count)).has_list());
  EXPECT_TRUE(call_leader(make_keyed_creation(partition_count)).has_arena());
}

}  // namespace
}  // namespace tickarena
