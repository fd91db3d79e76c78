#include <gtest/gtest-spi.h>

#include "history/records/owner_homes.hpp"
#include "member_fixture.hpp"

namespace tickarena {
namespace {

class OwnerDirectory : public Members {
 protected:
  static constexpr uint32_t kPartitionCount = 3;

  /// Returns an owner of kPartitionId whom one more partition would take over.
  static std::string find_owner() {
    std::string name = "a";
    while (get_home_partition(get_owner_slot(name), kPartitionCount) != kPartitionId ||
           get_home_partition(get_owner_slot(name), kPartitionCount + 1) == kPartitionId) {
      name += "a";
    }
    return name;
  }

  /// Asks once. Returns -1 if the home refuses.
  int count_entries() {
    pb::ArenaRequest request;
    request.set_partition_id(kPartitionId.value);
    request.mutable_owner_query()->set_owner(owner);
    const uint64_t request_id = get_gateway().send_request(wait_for_leader(), request);
    wait_until([&] { return get_gateway().responses.contains(request_id); });
    const pb::ArenaResponse& response = get_gateway().responses[request_id];
    return response.has_entry_list() ? response.entry_list().entries_size() : -1;
  }

  void announce_added_partition() {
    pb::ArenaRequest request;
    pb::HomeRange& range = *request.mutable_directory_change()->mutable_home_fence();
    range.set_home_partition_id(kPartitionCount + 1);
    range.set_partition_count(kPartitionCount + 1);
    ASSERT_EQ(call_leader(request).error_message(), "");
  }

  /// Leaves the members without a controller that could confirm their map.
  void disconnect_controller() {
    const ClusterClient& cluster = *clusters.at(wait_for_leader());
    clusters.at(cluster.find_leader(kControllerPartitionId).value())
        ->announce_leadership(kControllerPartitionId, {cluster.get_map().term()}, false);
    wait_until([&] { return !cluster.find_leader(kControllerPartitionId); });
  }

  static pb::ArenaRequest make_creation(const pb::Ticket& ticket) {
    pb::ArenaRequest request;
    request.set_ticket_id(ticket.ticket_id());
    request.mutable_create()->set_idempotency_key("key");
    request.mutable_create()->set_scene(kScene);
    return request;
  }

  const std::string owner = find_owner();
};

TEST_F(OwnerDirectory, ReservationOfAPausedGatewayIsReleasedOnlyAfterItsFence) {
  start_members();
  const pb::Ticket ticket = issue_creation_ticket(owner);
  pb::ArenaRequest request;
  pb::OwnerEntry& entry =
      *request.mutable_directory_change()->mutable_reservation()->mutable_entry();
  entry.set_owner(owner);
  entry.set_arena_id(ticket.arena_id());
  ASSERT_EQ(call_leader(request).error_message(), "");
  simulation.run_for(14s);
  EXPECT_EQ(count_entries(), 1);
  simulation.run_for(25s);
  EXPECT_EQ(count_entries(), 0);
  EXPECT_EQ(ErrorCode(call_leader(make_creation(ticket)).error_code()), ErrorCode::kOverloaded);
}

TEST_F(OwnerDirectory, CopyOfACreationDoesNotRecreateADeletedArenaAfterASnapshot) {
  start_members();
  const pb::ArenaRequest creation = make_creation(issue_creation_ticket(owner));
  arena_id = {call_leader(creation).arena().arena_id()};
  ASSERT_EQ(delete_arena().error_message(), "");
  for (const NodeId node_id : kSequencerIds) {
    log_hosts.at(node_id)->request_snapshot(kPartitionId);
  }
  simulation.run_for(2s);
  for (const NodeId node_id : kSequencerIds) {
    restart_node(node_id);
  }
  EXPECT_EQ(call_leader(creation).arena().arena_id(), arena_id.value);
  EXPECT_EQ(inspect_arena().arena_id(), 0);
}

TEST_F(OwnerDirectory, FirstListAfterAForcedRecoveryHasTheLostEntries) {
  options.archival_delay = 5s;
  start_members();
  for (int index = 0; index < 200; ++index) {
    ASSERT_TRUE(create_arena(std::to_string(index), owner).has_arena());
  }
  simulation.run_for(10s);
  // Resident arenas then alternate with archived ones.
  options.archival_delay = 1h;
  for (const NodeId node_id : kSequencerIds) {
    restart_node(node_id);
  }
  for (uint64_t serial_number = 2; serial_number < 200;
       serial_number += serial_number < 100 ? 3 : 1) {
    arena_id = make_arena_id(kPartitionId, serial_number);
    ASSERT_EQ(inspect_arena().owner(), owner);
  }
  const pb::Ticket ticket = issue_creation_ticket(owner);
  ASSERT_EQ(count_entries(), 0);
  simulation.run_for(1s);
  wipe_node(node_b);
  wipe_node(node_c);
  simulation.run_for(3s);
  force_recovery(node_a);
  start_node(node_b);
  start_node(node_c);
  for (int attempt = 0; attempt < 10'000 && count_entries() < 0; ++attempt) {
    simulation.run_for(1ms);
  }
  EXPECT_EQ(count_entries(), 200);
  EXPECT_FALSE(call_leader(make_creation(ticket)).has_arena());
}

/// A known issue: only a scan of every partition shows that a rebuilt index is complete.
TEST_F(OwnerDirectory, RecoveredHomeServesWhileAnotherPartitionHasNoLeader) {
  start_members();
  ASSERT_TRUE(create_arena("unindexed", owner).has_arena());
  simulation.run_for(1s);
  wipe_node(node_b);
  wipe_node(node_c);
  simulation.run_for(3s);
  constexpr PartitionId kOtherPartitionId{kPartitionCount};
  for (PartitionId id = kControllerPartitionId; id != kOtherPartitionId; id = id.next()) {
    ASSERT_TRUE(log_hosts.at(node_a)->force_recovery(id, /*is_dry_run=*/false));
  }
  start_node(node_b);
  start_node(node_c);
  simulation.run_for(30s);
  ASSERT_FALSE(clusters.at(node_a)->find_leader(kOtherPartitionId));
  const int entry_count = count_entries();
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(entry_count, 1), "entry_count");

  ASSERT_TRUE(log_hosts.at(node_a)->force_recovery(kOtherPartitionId, /*is_dry_run=*/false));
  simulation.run_for(30s);
  EXPECT_EQ(count_entries(), 1);
}

TEST_F(OwnerDirectory, RescanAddsAMissingEntryAndOtherwiseLogsNothing) {
  start_cluster();
  ASSERT_TRUE(create_arena("unindexed", owner).has_arena());
  simulation.run_for(190s);
  EXPECT_EQ(count_entries(), 1);
  const auto get_last_index = [&] {
    return log_hosts.at({1})->get_status(kPartitionId).value().last_index;
  };
  const LogIndex last_index = get_last_index();
  simulation.run_for(190s);
  EXPECT_EQ(get_last_index(), last_index);
}

/// A forced recovery of the controller can lose the added partition.
TEST_F(OwnerDirectory, MovedOwnerReturnsOnceTheControllerConfirmsFewerPartitions) {
  start_members();
  ASSERT_TRUE(create_arena("unindexed", owner).has_arena());
  announce_added_partition();
  EXPECT_EQ(count_entries(), -1);
  simulation.run_for(2s);
  EXPECT_EQ(count_entries(), 1);

  disconnect_controller();
  announce_added_partition();
  simulation.run_for(130s);
  EXPECT_EQ(count_entries(), -1);
}

}  // namespace
}  // namespace tickarena
