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

TEST_F(Members, RestoredArenaTakesTheIdOfATicketWhoseCreationWasLost) {
  start_members();
  const auto restore_arena = [&](uint64_t id) {
    pb::ArenaRecord record;
    record.set_arena_id(id);
    record.mutable_properties()->set_idempotency_key(fmt::format("restore-{}", id));
    record.set_first_tick(1);
    record.mutable_tail()->set_first_tick(1);
    pb::ArenaRequest request;
    request.mutable_restore()->set_record(record.SerializeAsString());
    return call_leader(request).arena().arena_id();
  };
  const pb::Ticket dropped_ticket = issue_creation_ticket();
  wipe_node(node_b);
  wipe_node(node_c);
  simulation.run_for(5s);
  force_recovery(node_a);
  start_node(node_b);
  start_node(node_c);
  simulation.run_for(10s);
  // As after a rollback of all disks, which keeps a ticket open.
  const pb::Ticket open_ticket = issue_creation_ticket();
  EXPECT_EQ(restore_arena(dropped_ticket.arena_id()), dropped_ticket.arena_id());
  EXPECT_EQ(restore_arena(open_ticket.arena_id()), open_ticket.arena_id());

  pb::ArenaRequest creation;
  creation.set_partition_id(kPartitionId.value);
  creation.set_ticket_id(open_ticket.ticket_id());
  creation.mutable_create()->set_idempotency_key("late");
  creation.mutable_create()->set_scene(Bytes(kScene));
  const uint64_t request_id = get_gateway().send_request(wait_for_leader(), creation);
  wait_until([&] { return get_gateway().responses.contains(request_id); });
  EXPECT_EQ(ErrorCode(get_gateway().responses[request_id].error_code()), ErrorCode::kOverloaded);
  ASSERT_EQ(delete_arena().error_message(), "");
  EXPECT_NE(restore_arena(arena_id.value), arena_id.value);
}

TEST_F(Members, UncommittedCreationOfAForcedSurvivorDoesNotTakeALostId) {
  has_arena_id_gaps = true;
  start_members();
  const pb::Ticket ticket = issue_creation_ticket();
  SimulatedNetwork& network = simulation.get_network();
  for (const NodeId node_id : {node_b, node_c}) {
    network.set_delay(get_machine(node_a).get_host(), get_machine(node_id).get_host(), 60s);
  }
  pb::ArenaRequest request;
  request.set_partition_id(kPartitionId.value);
  request.set_ticket_id(ticket.ticket_id());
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

}  // namespace
}  // namespace tickarena
