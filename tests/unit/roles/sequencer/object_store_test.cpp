#include <gmock/gmock.h>
#include <gtest/gtest-spi.h>

#include <ranges>

#include "cluster/store_buckets.hpp"
#include "member_fixture.hpp"
#include "proto/partition.pb.h"

namespace tickarena {
namespace {

using testing::HasSubstr;

class ObjectStorage : public Members {
 protected:
  ObjectStorage() {
    bucket.emplace(simulation);
    options.archival_delay = 2s;
    options.offload = {
        .local_period = 0s, .deletion_delay = 20s, .segment_count_min = 2, .pack_bytes = 512};
  }

  [[nodiscard]] bool has_local_blobs() {
    return std::ranges::any_of(kSequencerIds, [&](NodeId node_id) {
      return get_machine(node_id).is_running() && count_files(node_id, "blobs/") != 0;
    });
  }

  void wait_for_eviction() {
    for (int step = 0; has_local_blobs(); ++step) {
      ASSERT_LT(step, 200);
      simulation.run_for(200ms);
    }
  }

  void run_lesson_in_new_cluster() {
    start_members();
    get_gateway().set_watched(node_a, arena_id, false);
    commands = run_lesson();
  }

  /// Also empties the caches.
  void restart_sequencers() {
    for (const NodeId node_id : kSequencerIds) {
      restart_node(node_id);
    }
    wait_until([&] { return are_members_healthy(); });
    simulation.run_for(1s);
  }

  void evict_lesson() {
    run_lesson_in_new_cluster();
    wait_for_eviction();
    restart_sequencers();
  }

  void expect_empty_bucket_after_deletion() {
    EXPECT_EQ(delete_arena().error_message(), "");
    simulation.run_for(40s);
    EXPECT_THAT(bucket->objects, testing::IsEmpty());
  }

  std::vector<ExportedCommand> commands;
};

TEST_F(ObjectStorage, EvictedArenaIsReadAndWokenAndEvictedAgain) {
  evict_lesson();
  EXPECT_EQ(export_commands(), commands);
  const auto& handle = open_session({.session_id = 8});
  submit_commands(handle, 1, 20);
  get_gateway().close_session(handle);
  std::ranges::copy(get_acknowledged_commands(handle), std::back_inserter(commands));
  wait_for_eviction();
  EXPECT_EQ(export_commands(), commands);
  expect_empty_bucket_after_deletion();
}

TEST_F(ObjectStorage, DeletionWaitsForALeaderWithTheBucketOfTheUpload) {
  options.offload.store_id = "first";
  evict_lesson();
  EXPECT_EQ(delete_arena().error_message(), "");
  auto objects = std::exchange(bucket->objects, {});
  ASSERT_THAT(objects, testing::Not(testing::IsEmpty()));
  options.offload.store_id = "empty";
  restart_sequencers();
  simulation.run_for(100s);
  const size_t request_count = bucket->request_count;
  simulation.run_for(100s);
  EXPECT_EQ(bucket->request_count, request_count);

  // The first bucket has a new address, and an interrupted deletion has removed one object.
  objects.erase(objects.begin());
  bucket->objects = std::move(objects);
  options.offload.store_id = "moved";
  restart_sequencers();
  simulation.run_for(40s);
  EXPECT_THAT(bucket->objects, testing::IsEmpty());
}

TEST_F(ObjectStorage, LeaderWithAnotherBucketThanMostSequencersUploadsNothing) {
  for (const NodeId node_id : kSequencerIds) {
    bucket_names[node_id] = "former";
  }
  start_members();
  for (const NodeId node_id : {node_b, node_c}) {
    bucket_names[node_id] = "history";
    restart_node(node_id);
    simulation.run_for(3s);
  }
  const size_t object_count = bucket->objects.size();
  get_gateway().set_watched(node_a, arena_id, false);
  commands = run_lesson();
  simulation.run_for(40s);
  ASSERT_EQ(clusters.at(node_a)->find_leader(get_partition_id(arena_id)), node_a);
  EXPECT_EQ(bucket->objects.size(), object_count);
  bucket_names[node_a] = "history";
  restart_sequencers();
  wait_for_eviction();
  EXPECT_EQ(export_commands(), commands);
}

class DifferentBuckets : public ObjectStorage {
 protected:
  /// Returns the number of objects that a leader with the bucket "archive" uploads. node_c names no
  /// bucket, like a sequencer of release 0.4.0.
  size_t count_uploads(const std::string& bucket_of_node_b) {
    for (const NodeId node_id : kSequencerIds) {
      bucket_names[node_id] = "archive";
    }
    start_members();
    bucket_names[node_b] = bucket_of_node_b;
    bucket_names[node_c] = "";
    for (const NodeId node_id : {node_b, node_c}) {
      restart_node(node_id);
      simulation.run_for(3s);
    }
    const size_t object_count = bucket->objects.size();
    get_gateway().set_watched(node_a, arena_id, false);
    commands = run_lesson();
    simulation.run_for(40s);
    EXPECT_EQ(clusters.at(node_a)->find_leader(get_partition_id(arena_id)), node_a);
    return bucket->objects.size() - object_count;
  }
};

TEST_F(DifferentBuckets, TieStopsTheUploadsOfBothSequencers) {
  EXPECT_EQ(count_uploads("history"), 0);
  EXPECT_THAT(describe_other_buckets(clusters.at(node_a)->get_map()),
              testing::AllOf(HasSubstr(fmt::format("node_ids=[{}, {}] upload nothing", node_a.value,
                                                   node_b.value)),
                             HasSubstr("archive"), HasSubstr("history")));
  bucket_names[node_a] = "history";
  restart_sequencers();
  wait_for_eviction();
  EXPECT_EQ(export_commands(), commands);
}

/// Known issue U25: the first upgraded sequencer has no bucket to compare its own with.
TEST_F(DifferentBuckets, FirstUpgradedSequencerUploadsNothingToAnotherBucket) {
  const size_t upload_count = count_uploads("");
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(upload_count, 0), "upload_count");
}

TEST_F(ObjectStorage, RunningArenaKeepsALevelNumberOfFiles) {
  start_members();
  const auto& handle = open_session({});
  for (uint64_t round = 0; round < 10; ++round) {
    submit_commands(handle, 100 * round + 1, 100 * round + 100);
    EXPECT_LE(count_files(node_b, "blobs/"), 14);
  }
  EXPECT_EQ(export_commands(), get_acknowledged_commands(handle));
  expect_empty_bucket_after_deletion();
}

TEST_F(ObjectStorage, UploadsArePacedOnlyWhileAnArenaTicks) {
  options.offload.pack_bytes = 1;
  options.offload.deletion_delay = 1h;
  bucket->fault = BucketFault::kDown;
  start_members();
  simulation.run_for(200s);
  bucket->fault = BucketFault::kNone;
  wait_until([&] { return !bucket->objects.empty(); });
  const auto count_uploads = [&](Duration period) {
    const size_t object_count = bucket->objects.size();
    simulation.run_for(period);
    return bucket->objects.size() - object_count;
  };
  EXPECT_THAT(count_uploads(2s), testing::AllOf(testing::Ge(18), testing::Le(21)));
  get_gateway().set_watched(wait_for_leader(), arena_id, false);
  for (const auto& [node_id, simulator] : simulators) {
    simulator->is_idle = true;
  }
  simulation.run_for(3s);
  ASSERT_EQ(inspect_arena().state(), pb::ARENA_STATE_HIBERNATED);
  EXPECT_GT(count_uploads(2s), 25);
}

TEST_F(ObjectStorage, SmallPackIsReadWithOneRequest) {
  options.offload.pack_bytes = OffloadOptions().pack_bytes;
  options.offload.segment_count_min = 1000;
  evict_lesson();
  ASSERT_EQ(bucket->objects.size(), 1);
  bucket->request_count = 0;
  EXPECT_EQ(export_commands(), commands);
  EXPECT_EQ(bucket->request_count, 1);
}

TEST_F(ObjectStorage, DamagedBlobBeforeAnIntactRecordIsNotServed) {
  options.offload.pack_bytes = OffloadOptions().pack_bytes;
  options.offload.segment_count_min = 1000;
  evict_lesson();
  ASSERT_EQ(bucket->objects.size(), 1);
  Bytes& pack = bucket->objects.begin()->second;
  std::fill_n(pack.begin(), pack.size() / 2, 'x');
  EXPECT_EQ(inspect_arena().arena_id(), arena_id.value);
  EXPECT_EQ(ErrorCode(read_tick(1).error_code()), ErrorCode::kCorruptData);
  EXPECT_TRUE(branches.contains("store.blob_lost"));
}

TEST_F(ObjectStorage, StartAndReplacementNeedNoStore) {
  evict_lesson();
  bucket->request_count = 0;
  restart_sequencers();
  wipe_node(node_b);
  start_node(node_b);
  simulation.run_for(5s);
  EXPECT_TRUE(are_members_healthy());
  EXPECT_EQ(bucket->request_count, 0);
  EXPECT_FALSE(has_local_blobs());
}

TEST_F(ObjectStorage, RecentlyUsedArenaWakesWhileTheStoreIsDown) {
  options.offload.local_period = 1h;
  run_lesson_in_new_cluster();
  simulation.run_for(10s);
  ASSERT_TRUE(branches.contains("store.history_evicted"));
  bucket->fault = BucketFault::kDown;
  restart_sequencers();
  watch_arena();
  EXPECT_GT(count_verified_ticks(1s), 50);
}

TEST_F(ObjectStorage, WokenArenaRebuildsItsReplicasWhileTheStoreIsDown) {
  options.checkpoint_interval_ticks = 100'000;
  evict_lesson();
  watch_arena();
  simulation.run_for(2s);
  bucket->fault = BucketFault::kDown;
  restart_sequencers();
  for (const auto& [node_id, simulator] : simulators) {
    restart_node(node_id);
  }
  simulation.run_for(3s);
  watch_arena();
  EXPECT_GT(count_verified_ticks(1s), 50);
}

class FailingStore : public ObjectStorage, public testing::WithParamInterface<BucketFault> {};

TEST_P(FailingStore, BlobsStayLocalUntilAnUploadIsReadBack) {
  bucket->fault = GetParam();
  run_lesson_in_new_cluster();
  simulation.run_for(15s);
  EXPECT_FALSE(branches.contains("store.pack_uploaded"));
  EXPECT_TRUE(branches.contains("store.request_failed"));
  EXPECT_EQ(export_commands(), commands);
  bucket->fault = BucketFault::kNone;
  wait_for_eviction();
  EXPECT_EQ(export_commands(), commands);
  expect_empty_bucket_after_deletion();
}

INSTANTIATE_TEST_SUITE_P(Faults, FailingStore,
                         testing::Values(BucketFault::kDown, BucketFault::kHung, BucketFault::kFull,
                                         BucketFault::kCorruptsReads,
                                         BucketFault::kCorruptsWrites));

TEST_F(ObjectStorage, EvictedArenaIsUnavailableAndNotLostWhileReadsFail) {
  evict_lesson();
  for (const BucketFault fault :
       {BucketFault::kDown, BucketFault::kHung, BucketFault::kCorruptsReads}) {
    bucket->fault = fault;
    const pb::ArenaResponse response = read_tick(1);
    EXPECT_EQ(ErrorCode(response.error_code()), ErrorCode::kUnavailable);
    EXPECT_THAT(response.error_message(), HasSubstr("object store"));
  }
  EXPECT_FALSE(branches.contains("store.blob_lost"));
  bucket->fault = BucketFault::kNone;
  EXPECT_EQ(export_commands(), commands);
}

TEST_F(ObjectStorage, AbandonedOpeningsDoNotAccumulateWhileTheStoreIsDown) {
  evict_lesson();
  bucket->fault = BucketFault::kDown;
  const NodeId leader_id = wait_for_leader();
  pb::OpenSession request;
  request.set_arena_id(arena_id.value);
  request.set_subject("ada");
  request.set_session_id(8);
  request.set_epoch(1);
  request.set_first_unresolved_sequence(1);
  // More than a partition defers at a time.
  for (int count = 1; count <= 66'000; ++count) {
    get_gateway().close_session(get_gateway().open_session(leader_id, request));
    if (count % 2'000 == 0) {
      simulation.run_for(1s);
    }
  }
  EXPECT_THAT(read_tick(1).error_message(), HasSubstr("object store"));
  bucket->fault = BucketFault::kNone;
  EXPECT_EQ(export_commands(), commands);
}

TEST_F(ObjectStorage, SequencerWithoutTheStoreNamesTheCause) {
  evict_lesson();
  uses_bucket = false;
  restart_sequencers();
  EXPECT_THAT(read_tick(1).error_message(), HasSubstr("has no [object_store] table"));
}

/// Known issue U36: only the leader reads the store, and its failure moves no leadership.
TEST_F(ObjectStorage, EvictedArenaIsReadWhileOnlyItsLeaderCannotUseTheStore) {
  evict_lesson();
  uses_bucket = false;
  restart_sequencers();
  uses_bucket = true;
  const NodeId leader_id = wait_for_leader();
  for (const NodeId node_id : kSequencerIds) {
    if (node_id != leader_id) {
      restart_node(node_id);
      simulation.run_for(3s);
    }
  }
  std::ignore = read_tick(1);
  simulation.run_for(60s);
  const std::string message = read_tick(1).error_message();
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(message, ""), "has no [object_store] table");
}

TEST_F(ObjectStorage, MissingOrDamagedObjectIsReportedUntilItReturns) {
  evict_lesson();
  const std::map<std::string, Bytes> objects = bucket->objects;
  for (const bool is_missing : {true, false}) {
    for (auto& [key, content] : bucket->objects) {
      std::ranges::fill(content, 'x');
    }
    std::erase_if(bucket->objects, [&](const auto& /*object*/) { return is_missing; });
    restart_sequencers();
    EXPECT_EQ(ErrorCode(read_tick(1).error_code()), ErrorCode::kCorruptData);
    bucket->objects = objects;
    simulation.run_for(3s);
    EXPECT_EQ(read_tick(1).error_message(), "");
    // The arena stays resident, so that the second round loses segments instead of the record.
    options.archival_delay = 1h;
  }
  EXPECT_EQ(export_commands(), commands);
}

TEST_F(ObjectStorage, EveryArenaIsReadableOnceItsOwnObjectIsBack) {
  start_members();
  std::vector<ArenaId> arena_ids(20);
  for (size_t index = 0; index < arena_ids.size(); ++index) {
    arena_ids[index] = {create_arena(std::to_string(index)).arena().arena_id()};
  }
  simulation.run_for(10s);
  const std::map<std::string, Bytes> objects = std::exchange(bucket->objects, {});
  restart_sequencers();
  for (const ArenaId lost_id : arena_ids) {
    arena_id = lost_id;
    ASSERT_EQ(ErrorCode(read_tick(1).error_code()), ErrorCode::kCorruptData);
  }
  for (const ArenaId returned_id : std::views::reverse(arena_ids)) {
    arena_id = returned_id;
    std::ranges::copy_if(
        objects, std::inserter(bucket->objects, bucket->objects.end()), [&](const auto& object) {
          return object.first.find(fmt::format("/{}-", arena_id)) != std::string::npos;
        });
    simulation.run_for(1100ms);
    EXPECT_EQ(read_tick(1).error_message(), "");
  }
}

TEST_F(ObjectStorage, NewLeaderReportsALossUntilTheObjectReturns) {
  evict_lesson();
  const std::map<std::string, Bytes> objects = std::exchange(bucket->objects, {});
  ASSERT_EQ(ErrorCode(read_tick(1).error_code()), ErrorCode::kCorruptData);
  const auto count_reported_losses = [&] {
    simulation.run_for(8s);
    return clusters[kGatewayId]->find_partition(kPartitionId)->load().lost_blobs_size();
  };
  ASSERT_EQ(count_reported_losses(), 1);
  bucket->fault = BucketFault::kDown;
  restart_sequencers();
  bucket->fault = BucketFault::kNone;
  EXPECT_EQ(count_reported_losses(), 1);
  bucket->objects = objects;
  EXPECT_EQ(count_reported_losses(), 0);
  bucket->request_count = 0;
  restart_sequencers();
  EXPECT_EQ(bucket->request_count, 0);
}

TEST_F(ObjectStorage, ArenaWakesOnlyOnceTheStoreHasSuppliedItsBlobs) {
  evict_lesson();
  ASSERT_EQ(inspect_arena().state(), pb::ARENA_STATE_HIBERNATED);
  const uint64_t tick = inspect_arena().committed_tick();
  bucket->fault = BucketFault::kDown;
  get_gateway().set_watched(wait_for_leader(), arena_id, true);
  bucket->request_count = 0;
  simulation.run_for(10s);
  EXPECT_EQ(inspect_arena().committed_tick(), tick);
  EXPECT_THAT(bucket->request_count, testing::AllOf(testing::Gt(0), testing::Lt(100)));
  bucket->fault = BucketFault::kNone;
  simulation.run_for(2s);
  EXPECT_GT(count_verified_ticks(1s), 50);
}

TEST_F(ObjectStorage, RemovalOfAStudentWakesItsArenaOnlyOnceTheStoreHasSuppliedItsBlobs) {
  evict_lesson();
  options.archival_delay = 1h;
  restart_sequencers();
  const uint64_t tick = inspect_arena().committed_tick();
  restart_sequencers();
  bucket->fault = BucketFault::kDown;
  pb::ArenaRequest request;
  request.mutable_change_access()->set_arena_id(arena_id.value);
  request.mutable_change_access()->mutable_change()->set_removed_participant_id(1);
  ASSERT_EQ(call_leader(request).error_message(), "");
  bucket->request_count = 0;
  simulation.run_for(10s);
  EXPECT_EQ(inspect_arena().committed_tick(), tick);
  EXPECT_THAT(bucket->request_count, testing::AllOf(testing::Gt(0), testing::Lt(100)));
  bucket->fault = BucketFault::kNone;
  simulation.run_for(2s);
  EXPECT_GT(inspect_arena().verified_tick(), tick);
}

TEST_F(ObjectStorage, SessionFailsUntilTheObjectsThatItsArenaNeedsAreBack) {
  evict_lesson();
  options.archival_delay = 1h;
  restart_sequencers();
  ASSERT_EQ(inspect_arena().state(), pb::ARENA_STATE_HIBERNATED);
  restart_sequencers();
  const std::map<std::string, Bytes> objects = std::exchange(bucket->objects, {});
  const auto& refused = open_session({.session_id = 8});
  ASSERT_TRUE(refused.closed);
  EXPECT_EQ(ErrorCode(refused.closed->error_code()), ErrorCode::kCorruptData);
  bucket->objects = objects;
  simulation.run_for(1100ms);
  const auto& handle = open_session({.session_id = 9});
  submit_commands(handle, 1, 5);
  EXPECT_EQ(get_acknowledged_commands(handle).size(), 5);
}

TEST_F(ObjectStorage, RepeatedRequestsDoNotRepeatAFailedReadAtOnce) {
  evict_lesson();
  bucket->fault = BucketFault::kDown;
  bucket->request_count = 0;
  for (int step = 0; step < 20; ++step) {
    ASSERT_EQ(ErrorCode(read_tick(1).error_code()), ErrorCode::kUnavailable);
  }
  EXPECT_LT(bucket->request_count, 10);
}

TEST_F(ObjectStorage, LeaderWithoutAQuorumReportsNoLoss) {
  evict_lesson();
  // As if a successor had deleted them.
  bucket->objects.clear();
  bucket->request_count = 0;
  const NodeId leader_id = wait_for_leader();
  pb::ArenaRequest request;
  request.set_partition_id(kPartitionId.value);
  request.mutable_inspect()->set_arena_id(arena_id.value);
  for (const NodeId node_id : kSequencerIds) {
    get_machine(node_id).set_paused(node_id != leader_id);
  }
  get_gateway().send_request(leader_id, request);
  simulation.run_for(5s);
  EXPECT_GT(bucket->request_count, 0);
  EXPECT_FALSE(branches.contains("store.blob_lost"));
}

TEST_F(ObjectStorage, DeletionReachesTheStoreOnlyAfterTheDelayByAMajorityOfClocks) {
  evict_lesson();
  // The packs that the lesson itself has released are deleted in this time.
  simulation.run_for(30s);
  const size_t object_count = bucket->objects.size();
  ASSERT_EQ(delete_arena().error_message(), "");
  simulation.run_for(2s);
  get_machine(wait_for_leader()).set_wall_clock_offset(24h);
  simulation.run_for(15s);
  EXPECT_EQ(bucket->objects.size(), object_count);
  simulation.run_for(20s);
  EXPECT_THAT(bucket->objects, testing::IsEmpty());
}

TEST_F(ObjectStorage, DeletionDelayHoldsIfTheClocksInTheMapAreOutdated) {
  evict_lesson();
  simulation.run_for(30s);
  const size_t object_count = bucket->objects.size();
  // As after a minute without the controller, the map then has earlier times than all members.
  const uint64_t sequence = clusters[wait_for_leader()]->get_map().sequence();
  wait_until([&] { return clusters[wait_for_leader()]->get_map().sequence() != sequence; });
  for (const NodeId node_id : kSequencerIds) {
    get_machine(node_id).set_wall_clock_offset(60s);
  }
  ASSERT_EQ(delete_arena().error_message(), "");
  simulation.run_for(18s);
  EXPECT_EQ(bucket->objects.size(), object_count);
  simulation.run_for(10s);
  EXPECT_THAT(bucket->objects, testing::IsEmpty());
}

TEST_F(ObjectStorage, WrongClockOfAFormerLeaderPostponesNoDeletion) {
  evict_lesson();
  SimulatedMachine& leader = get_machine(wait_for_leader());
  leader.set_wall_clock_offset(24h);
  ASSERT_EQ(delete_arena().error_message(), "");
  simulation.run_for(5s);
  leader.kill_process();
  simulation.run_for(30s);
  EXPECT_THAT(bucket->objects, testing::IsEmpty());
}

TEST_F(ObjectStorage, RetentionDeletesOldPacksButNotThoseOfAnExperiment) {
  options.history_retention_ticks = 300;
  options.offload.deletion_delay = 0s;
  start_members();
  simulation.run_for(5s);
  ASSERT_EQ(save_experiment("kept", 1, 100).error_message(), "");
  simulation.run_for(30s);
  const size_t object_count = bucket->objects.size();
  simulation.run_for(60s);
  EXPECT_LT(bucket->objects.size(), 2 * object_count);
  restart_sequencers();
  pb::ArenaRequest request;
  request.mutable_export_history()->set_arena_id(arena_id.value);
  request.mutable_export_history()->set_experiment_id(1);
  EXPECT_EQ(call_leader(request).error_message(), "");
  EXPECT_FALSE(branches.contains("store.blob_lost"));
}

TEST_F(ObjectStorage, DeletionOfAnExperimentDeletesItsStart) {
  evict_lesson();
  ASSERT_EQ(save_experiment("deleted", 10, 20).error_message(), "");
  simulation.run_for(500ms);
  const auto has_start = [&] {
    return std::ranges::any_of(
        bucket->objects, [](const auto& object) { return object.second.starts_with("frame"); });
  };
  wait_for_eviction();
  ASSERT_TRUE(has_start());
  ASSERT_EQ(delete_experiment(1).error_message(), "");
  simulation.run_for(40s);
  EXPECT_FALSE(has_start());
}

TEST_F(ObjectStorage, ReplacementOfAnArchivedArenaFetchesOnlyItsLocalBlobs) {
  options.offload.local_period = 1h;
  run_lesson_in_new_cluster();
  simulation.run_for(10s);
  ASSERT_TRUE(branches.contains("store.history_evicted"));
  wipe_node(node_b);
  start_node(node_b);
  simulation.run_for(5s);
  EXPECT_TRUE(are_members_healthy());
  EXPECT_EQ(count_files(node_b, "blobs/"), count_files(node_c, "blobs/"));
}

TEST_F(ObjectStorage, PacksOfAnAbandonedLogStayUntilTheOperatorDiscardsIt) {
  evict_lesson();
  const std::map<std::string, Bytes> objects = bucket->objects;
  get_machine(node_a).cut_power();
  get_machine(node_b).cut_power();
  simulation.run_for(5s);
  force_recovery(node_c);
  for (const NodeId node_id : {node_a, node_b}) {
    get_machine(node_id).get_disk().restore_image({});
    start_node(node_id);
  }
  simulation.run_for(15s);
  EXPECT_EQ(export_commands(), commands);
  ASSERT_EQ(delete_arena().error_message(), "");
  simulation.run_for(40s);
  EXPECT_EQ(bucket->objects, objects);
  options.offload.discarded_generation = UINT32_MAX;
  restart_sequencers();
  simulation.run_for(5s);
  EXPECT_THAT(bucket->objects, testing::IsEmpty());
}

TEST_F(ObjectStorage, CopyOfAClusterDeletesNoPackOfItsOriginal) {
  evict_lesson();
  const std::map<std::string, Bytes> objects = bucket->objects;
  options.offload.instance_digest = 1;
  options.offload.discarded_generation = UINT32_MAX;
  restart_sequencers();
  EXPECT_EQ(export_commands(), commands);
  wait_for_eviction();
  ASSERT_EQ(delete_arena().error_message(), "");
  simulation.run_for(40s);
  EXPECT_EQ(bucket->objects, objects);
}

TEST_F(ObjectStorage, RequestsDuringAnEvictionLoseNothing) {
  options.archival_delay = 0s;
  run_lesson_in_new_cluster();
  Random random(1);
  for (int round = 0; round < 150; ++round) {
    simulation.run_for(random.draw_duration(200ms, 700ms));
    ASSERT_EQ(inspect_arena().arena_id(), arena_id.value);
  }
  EXPECT_TRUE(branches.contains("store.commit_ignored"));
  EXPECT_EQ(export_commands(), commands);
  expect_empty_bucket_after_deletion();
}

TEST_F(ObjectStorage, PowerLossAtAnyStepLosesNothingAndLeavesNoObject) {
  bucket->fault = BucketFault::kDown;
  run_lesson_in_new_cluster();
  bucket->fault = BucketFault::kNone;
  // Each round lets the new leader's upload run 10 ms longer.
  for (Duration delay = 0s; has_local_blobs(); delay += 10ms) {
    ASSERT_LT(delay, 2s);
    for (const NodeId node_id : kSequencerIds) {
      get_machine(node_id).cut_power();
      start_node(node_id);
    }
    const size_t request_count = bucket->request_count;
    std::ignore = simulation.run_until([&] { return bucket->request_count > request_count; }, 5s);
    simulation.run_for(delay);
  }
  EXPECT_TRUE(branches.contains("store.intent_released"));
  EXPECT_EQ(export_commands(), commands);
  expect_empty_bucket_after_deletion();
}

TEST_F(ObjectStorage, UnusedArenaIsArchivedAndEvictedFromFullDisks) {
  log_options.segment_bytes = 1 << 20;
  options.archival_delay = 100s;
  start_members();
  arena_id = {create_arena("unused").arena().arena_id()};
  simulation.run_for(10s);
  for (const NodeId node_id : kSequencerIds) {
    get_machine(node_id).get_disk().set_full(true);
  }
  simulation.run_for(60s);
  ASSERT_THAT(create_arena("refused").error_message(), HasSubstr("free disk space"));
  ASSERT_EQ(count_arena_files(node_a), 1);
  simulation.run_for(60s);
  for (const NodeId node_id : kSequencerIds) {
    EXPECT_EQ(count_arena_files(node_id), 0);
  }
}

TEST_F(ObjectStorage, UploadsFreeFullDisksOnceTheStoreReturns) {
  log_options.segment_bytes = 1 << 20;
  options.offload.local_period = 1h;
  bucket->fault = BucketFault::kDown;
  start_members();
  simulation.run_for(10s);
  for (const NodeId node_id : kSequencerIds) {
    get_machine(node_id).get_disk().set_full(true);
  }
  simulation.run_for(60s);
  ASSERT_THAT(create_arena("refused").error_message(), HasSubstr("free disk space"));
  const size_t file_count = count_files(node_a, "blobs/");
  bucket->fault = BucketFault::kNone;
  simulation.run_for(20s);
  EXPECT_LT(count_files(node_a, "blobs/"), file_count / 2);
}

}  // namespace
}  // namespace tickarena
