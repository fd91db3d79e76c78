#include <gtest/gtest-spi.h>

#include <algorithm>
#include <ranges>

#include "base/compression.hpp"
#include "member_fixture.hpp"
#include "proto/partition.pb.h"
#include "sequencer_fixture.hpp"
#include "simulation/formats/engine_version.hpp"

namespace tickarena {
namespace {

using Restore = SequencerFixture;

TEST_F(Restore, ArenaWithScheduledCommandStartsAfterLeaderChangeDuringUpload) {
  start_cluster();
  pb::ArenaRecord record;
  record.mutable_properties()->set_idempotency_key("restore");
  record.mutable_properties()->set_engine_version(physics::kEngineVersion);
  record.set_first_tick(1);
  record.mutable_tail()->set_first_tick(1);
  record.add_scheduled_ticks()->set_tick(5);
  record.mutable_scheduled_ticks(0)->add_commands()->set_data("command");
  pb::ArenaRequest request;
  request.mutable_restore()->set_record(record.SerializeAsString());
  const pb::ArenaDescription restored = call_leader(request).arena();
  arena_id = {restored.arena_id()};

  get_machine(wait_for_leader()).kill_process();
  simulation.run_for(3s);
  request.mutable_upload_blob()->set_arena_id(arena_id.value);
  request.mutable_upload_blob()->set_name(restored.next_blob_name());
  request.mutable_upload_blob()->set_frame(compress_blob(kScene));
  ASSERT_EQ(call_leader(request).arena().next_blob_name(), "");

  watch_arena();
  EXPECT_GT(count_verified_ticks(1s), 5);
  EXPECT_EQ(inspect_arena().command_count(), 1);
}

TEST_F(Restore, DeeplyNestedUnknownFieldIsDiscarded) {
  start_cluster();
  pb::ArenaRecord record;
  record.mutable_properties()->set_idempotency_key("restore");
  record.set_first_tick(1);
  record.mutable_tail()->set_first_tick(1);
  google::protobuf::UnknownFieldSet* fields =
      pb::ArenaRecord::GetReflection()->MutableUnknownFields(&record);
  for (int depth = 0; depth < 99; ++depth) {
    fields = fields->AddGroup(1000);
  }
  pb::ArenaRequest request;
  request.mutable_restore()->set_record(record.SerializeAsString());
  EXPECT_NE(call_leader(request).arena().next_blob_name(), "");
}

TEST_F(Restore, ReservationMovesLiveArenasIntoAHigherGeneration) {
  start_cluster();
  watch_arena();
  const FakeGateway::Handle& handle = open_session({});
  pb::ArenaRequest request;
  request.mutable_reserve_ids()->set_serial_number(10'000);
  call_leader(request);
  simulation.run_for(1s);
  const uint64_t generation = get_status().log_generation();
  EXPECT_GT(generation, 0);
  EXPECT_TRUE(handle.closed);

  get_machine(wait_for_leader()).kill_process();
  simulation.run_for(3s);
  get_gateway().statuses.clear();
  get_gateway().set_watched(wait_for_leader(), arena_id, true);
  wait_until([&] { return !get_gateway().statuses.empty(); });
  EXPECT_EQ(get_status().log_generation(), generation);
}

using RestoreKnownError = Members;

TEST_F(RestoreKnownError, GenerationIsBelowThatOfAForcedRecoveryWhoseClockWasAhead) {
  const auto get_generation = [&] {
    get_gateway().statuses.clear();
    get_gateway().set_watched(wait_for_leader(), arena_id, true);
    wait_until([&] { return !get_gateway().statuses.empty(); });
    return get_status().log_generation();
  };
  start_members();
  wipe_node(node_a);
  wipe_node(node_b);
  simulation.run_for(5s);
  get_machine(node_c).set_wall_clock_offset(1h);
  force_recovery(node_c);
  start_node(node_a);
  start_node(node_b);
  simulation.run_for(10s);
  const uint64_t forced_generation = get_generation();

  get_machine(node_c).set_wall_clock_offset(0h);
  const auto node_ids = clusters | std::views::keys;
  std::ranges::for_each(node_ids, [this](NodeId node_id) { wipe_node(node_id); });
  start_cluster();
  // The backup precedes the forced recovery, so the reservation has no served_generation.
  pb::ArenaRequest request;
  request.mutable_reserve_ids()->set_serial_number(10'000);
  call_leader(request);
  const uint64_t restored_generation = get_generation();
  ASSERT_GT(restored_generation + 3600, forced_generation);
  EXPECT_NONFATAL_FAILURE(EXPECT_GT(restored_generation, forced_generation), "forced_generation");
}

}  // namespace
}  // namespace tickarena
