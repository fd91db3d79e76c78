#include <gtest/gtest-spi.h>

#include <algorithm>
#include <ranges>

#include "base/compression.hpp"
#include "base/hash.hpp"
#include "history/records/arena_blobs.hpp"
#include "member_fixture.hpp"
#include "proto/partition.pb.h"
#include "roles/sequencer/state/arena_table.hpp"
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

class UnfinishedRestore : public SequencerFixture {
 protected:
  static constexpr ArenaId kBackupArenaId{50'001};

  /// Returns a record of one backup entry, with one segment of 100 ticks for each first tick.
  static pb::ArenaRecord make_record(const std::vector<uint64_t>& segment_first_ticks,
                                     uint64_t checkpoint_tick) {
    pb::ArenaRecord record;
    record.set_arena_id(kBackupArenaId.value);
    record.set_first_tick(segment_first_ticks.front());
    record.mutable_segment_first_ticks()->Assign(segment_first_ticks.begin(),
                                                 segment_first_ticks.end());
    record.mutable_tail()->set_first_tick(segment_first_ticks.back() + 100);
    record.add_checkpoints()->set_tick(checkpoint_tick);
    record.add_checkpoints()->set_tick(checkpoint_tick + 10);
    return record;
  }

  /// Uploads all blobs but the last. The segment at tick 1 has `content`. Returns the arena's id.
  /// Without `has_history_id`, the uploads are those of an earlier release.
  ArenaId upload_copy(pb::ArenaRecord record, const std::string& content,
                      bool has_history_id = true) {
    const auto make_frame = [&](const std::string& name) {
      return compress_blob(name.ends_with(".history.1") ? content : name);
    };
    record.mutable_properties()->set_idempotency_key(fmt::format("restore-1:{}", ++copy_count_));
    for (const std::string& name : list_arena_blobs(record)) {
      (*record.mutable_blob_digests())[name] = hash_bytes(make_frame(name));
    }
    pb::ArenaRequest request;
    request.mutable_restore()->set_record(record.SerializeAsString());
    pb::ArenaDescription restored = call_leader(request).arena();
    for (size_t index = 1; index < record.blob_digests().size(); ++index) {
      pb::UploadBlobRequest& upload = *request.mutable_upload_blob();
      upload.set_arena_id(restored.arena_id());
      upload.set_history_id(has_history_id ? restored.history_id() : 0);
      upload.set_name(restored.next_blob_name());
      upload.set_frame(make_frame(restored.next_blob_name()));
      restored = call_leader(request).arena();
    }
    EXPECT_NE(restored.next_blob_name(), "");
    return {restored.arena_id()};
  }

  void delete_copy() {
    pb::ArenaRequest request;
    request.mutable_deletion()->set_arena_id(kBackupArenaId.value);
    EXPECT_EQ(call_leader(request).error_message(), "");
  }

 private:
  int copy_count_ = 0;
};

TEST_F(UnfinishedRestore, IsNotReplacedByARecordWithAnotherSegmentOfTheSameName) {
  start_cluster();
  ASSERT_EQ(upload_copy(make_record({1}, 50), "first"), kBackupArenaId);
  EXPECT_NE(upload_copy(make_record({1}, 50), "second"), kBackupArenaId);
}

TEST_F(UnfinishedRestore, IsNotReplacedByARecordThatCanStillWriteOneOfItsBlobs) {
  start_cluster();
  ASSERT_EQ(upload_copy(make_record({1, 101}, 50), "first"), kBackupArenaId);
  EXPECT_NE(upload_copy(make_record({1}, 50), "first"), kBackupArenaId);
  EXPECT_NE(upload_copy(make_record({1, 101}, 20), "first"), kBackupArenaId);
}

TEST_F(UnfinishedRestore, OfAnEarlierReleaseIsReplaced) {
  start_cluster();
  ASSERT_EQ(upload_copy(make_record({1}, 50), "first", /*has_history_id=*/false), kBackupArenaId);
  EXPECT_EQ(upload_copy(make_record({1}, 50), "first"), kBackupArenaId);
}

TEST_F(UnfinishedRestore, KnownErrorIsNotReplacedOnceOneOfItsExperimentsIsDeleted) {
  start_cluster();
  pb::ArenaRecord record = make_record({1}, 50);
  pb::Experiment& experiment = *record.add_experiments();
  experiment.set_first_tick(20);
  experiment.set_last_tick(30);
  ASSERT_EQ(upload_copy(record, "first"), kBackupArenaId);
  const ArenaId new_id = upload_copy(make_record({1}, 50), "first");
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(new_id, kBackupArenaId), "new_id");
}

TEST_F(UnfinishedRestore, IsReplacedByLaterRecordsWhichInheritItsDigests) {
  start_cluster();
  ASSERT_EQ(upload_copy(make_record({1}, 50), "first"), kBackupArenaId);
  EXPECT_EQ(upload_copy(make_record({1, 101}, 150), "first"), kBackupArenaId);
  EXPECT_EQ(upload_copy(make_record({101, 201}, 250), "first"), kBackupArenaId);
  pb::ArenaRecord other_history = make_record({1, 101, 201}, 250);
  other_history.set_first_tick(101);
  EXPECT_NE(upload_copy(other_history, "second"), kBackupArenaId);
  EXPECT_EQ(upload_copy(other_history, "first"), kBackupArenaId);
}

TEST_F(UnfinishedRestore, DigestsOutlastEachDeletion) {
  start_cluster();
  ASSERT_EQ(upload_copy(make_record({1}, 50), "first"), kBackupArenaId);
  delete_copy();
  ASSERT_NE(upload_copy(make_record({1}, 50), "second"), kBackupArenaId);
  ASSERT_EQ(upload_copy(make_record({101, 201}, 250), "first"), kBackupArenaId);
  delete_copy();
  pb::ArenaRecord other_history = make_record({1, 101, 201}, 250);
  other_history.set_first_tick(101);
  EXPECT_NE(upload_copy(other_history, "second"), kBackupArenaId);
  EXPECT_EQ(upload_copy(other_history, "first"), kBackupArenaId);
}

TEST_F(UnfinishedRestore, DigestsOutlastItsExpiry) {
  options.archival_delay = 5s;
  start_cluster();
  ASSERT_EQ(upload_copy(make_record({1}, 50), "first"), kBackupArenaId);
  // The record's used_at_unix_s is 0, as from a gateway whose clock is behind.
  simulation.run_for(15s);
  ASSERT_FALSE(branches.contains("sequencer.arena_expired"));
  for (const NodeId node_id : kSequencerIds) {
    get_machine(node_id).set_wall_clock_offset(25h);
  }
  wait_until([&] { return branches.contains("sequencer.arena_expired"); }, 30s);
  ASSERT_NE(upload_copy(make_record({1}, 50), "second"), kBackupArenaId);
  EXPECT_EQ(upload_copy(make_record({1}, 50), "first"), kBackupArenaId);
}

TEST(DeletedRestores, SurviveASnapshotAndIdsBeyondTheLimitCountAsUsed) {
  constexpr ArenaId kFirstId{50'001};
  constexpr ArenaId kSecondId{60'001};
  ArenaTable table(get_partition_id(kFirstId));
  const auto retain_digests = [&](ArenaId deleted_id, size_t digest_count) {
    pb::ArenaRecord record;
    record.set_arena_id(deleted_id.value);
    for (uint64_t tick = 1; tick <= digest_count; ++tick) {
      (*record.mutable_blob_digests())[get_segment_name(deleted_id, {tick})] = tick;
    }
    table.retain_blob_digests(record);
  };
  retain_digests(kFirstId, DeletedRestores::kDigestCountMax);
  retain_digests(kSecondId, 1);

  table.begin_snapshot();
  const std::vector<Bytes> pieces = table.continue_snapshot().value();
  Bytes snapshot;
  for (const Bytes& piece : pieces) {
    snapshot += piece;
  }
  ArenaTable loaded(get_partition_id(kFirstId));
  ASSERT_TRUE(loaded.load_snapshot(snapshot));
  EXPECT_EQ(loaded.get_deleted_restores().get_digests(kFirstId).size(),
            DeletedRestores::kDigestCountMax);
  EXPECT_FALSE(loaded.has_used_id(kFirstId));
  EXPECT_TRUE(loaded.has_used_id(kSecondId));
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
