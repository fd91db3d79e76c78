#include <gmock/gmock.h>

#include "arena_fixture.hpp"
#include "base/hash.hpp"
#include "history/records/arena_blobs.hpp"
#include "log/consensus/log_store.hpp"
#include "log/storage/wal_block.hpp"
#include "log/storage/whole_file.hpp"

namespace tickarena {
namespace {

using testing::ElementsAre;
using testing::HasSubstr;
using testing::SizeIs;

class Archival : public Experiments {
 protected:
  Archival() { options.archival_delay = 4s; }

  bool is_archived() { return count_files({1}, fmt::format("/{}.record.", arena_id)) == 1; }
  void wait_for_archival() {
    wait_until([this] { return is_archived(); }, 20s);
  }

  std::vector<uint64_t> list_ids(uint64_t after_arena_id, uint32_t count_max, const char* owner) {
    pb::ArenaRequest request;
    request.mutable_list()->set_after_arena_id(after_arena_id);
    request.mutable_list()->set_arena_count_max(count_max);
    request.mutable_list()->set_owner(owner);
    std::vector<uint64_t> ids;
    const pb::ArenaResponse response = call_leader(request);
    for (const pb::ArenaDescription& arena : response.list().arenas()) {
      ids.push_back(arena.arena_id());
    }
    return ids;
  }

  /// Makes every member take a snapshot.
  void fill_log() {
    for (char letter = 'a'; letter <= 'z'; ++letter) {
      create_arena(std::string(120, letter));
    }
    simulation.run_for(1s);
  }

  pb::ArenaResponse read_page(uint64_t first_tick, uint64_t experiment_id,
                              bool is_from_checkpoint) {
    pb::ArenaRequest request;
    request.mutable_export_history()->set_arena_id(arena_id.value);
    request.mutable_export_history()->set_first_tick(first_tick);
    request.mutable_export_history()->set_experiment_id(experiment_id);
    request.mutable_export_history()->set_is_from_checkpoint(is_from_checkpoint);
    return call_leader(request);
  }

  /// Returns the hashes of the experiment's pages.
  std::vector<uint64_t> read_hashes(const pb::Experiment& experiment) {
    std::vector<uint64_t> hashes;
    for (pb::HistoryPage page; experiment.first_tick() + hashes.size() <= experiment.last_tick();) {
      const pb::ArenaResponse response =
          read_page(experiment.first_tick() + hashes.size(), experiment.experiment_id(), false);
      if (!page.ParseFromString(response.history()) || page.state_hashes().empty()) {
        throw std::runtime_error(response.error_message());
      }
      hashes.insert(hashes.end(), page.state_hashes().begin(), page.state_hashes().end());
    }
    return hashes;
  }
};

TEST_F(Archival, EachKindOfRequestLoadsTheArenaWithItsParticipants) {
  start_cluster();
  const std::vector<ExportedCommand> commands = run_lesson();
  wait_for_archival();
  EXPECT_EQ(export_commands(), commands);
  EXPECT_FALSE(is_archived());
  wait_for_archival();
  EXPECT_TRUE(save_experiment("a", 1, 10).has_experiment());
  wait_for_archival();
  const auto& handle = open_session({.epoch = 2, .first_unresolved_sequence = 1});
  EXPECT_EQ(get_resolved_commands(handle), commands);
  EXPECT_EQ(inspect_arena().participant_count(), 1);
  get_gateway().close_session(handle);
  wait_for_archival();
  watch_arena();
  EXPECT_GT(count_verified_ticks(1s), 50);
}

TEST_F(Archival, RequestsAroundTheMomentOfArchivalSucceed) {
  options.archival_delay = 0s;
  start_cluster();
  for (int round = 0; round < 200; ++round) {
    ASSERT_EQ(inspect_arena().arena_id(), arena_id.value);
    simulation.run_for(round % 20 * 1ms);
  }
  EXPECT_TRUE(branches.contains("sequencer.request_during_archival"));
}

TEST_F(Archival, ListingMergesArchivedArenasAndLoadsNone) {
  start_cluster();
  create_arena("2", "bob");
  create_arena("3");
  simulation.run_for(6s);
  create_arena("4", "bob");
  inspect_arena();
  simulation.run_for(100ms);
  EXPECT_THAT(list_ids(0, 0, ""), ElementsAre(10001, 20001, 30001, 40001));
  EXPECT_THAT(list_ids(10001, 2, ""), ElementsAre(20001, 30001));
  EXPECT_THAT(list_ids(0, 0, "bob"), ElementsAre(20001, 40001));
  pb::ArenaRequest request;
  request.mutable_describe()->add_arena_ids(20001);
  EXPECT_EQ(call_leader(request).report().arenas(0).idempotency_key(), "2");
  EXPECT_EQ(count_files({1}, ".record."), 2);
}

TEST_F(Archival, ArchivedArenaSurvivesEachMemberBeingWipedInTurn) {
  start_cluster();
  const std::vector<ExportedCommand> commands = run_lesson();
  wait_for_archival();
  fill_log();
  const size_t file_count = count_arena_files({1});
  for (const NodeId node_id : kSequencerIds) {
    get_machine(node_id).kill_process();
    get_machine(node_id).get_disk().restore_image({});
    start_node(node_id);
    simulation.run_for(10s);
    EXPECT_EQ(count_arena_files(node_id), file_count);
  }
  EXPECT_TRUE(branches.contains("sequencer.archived_arena_audited"));
  EXPECT_EQ(export_commands(), commands);
}

TEST_F(Archival, DeletionRemovesTheFilesOfAMemberThatWasDown) {
  start_cluster();
  run_lesson();
  const std::string kept_name = fmt::format("/{}.scene", create_arena("kept").arena().arena_id());
  wait_for_archival();
  get_machine({3}).kill_process();
  EXPECT_EQ(delete_arena().error_message(), "");
  fill_log();
  ASSERT_GT(count_arena_files({3}), 0);
  start_node({3});
  // A required blob that was removed would be fetched again, so the final state cannot show it.
  EXPECT_FALSE(simulation.run_until([&] { return count_files({3}, kept_name) == 0; }, 10s));
  EXPECT_TRUE(branches.contains("sequencer.orphan_removed"));
  EXPECT_EQ(count_files({3}, ".scene"), count_files({1}, ".scene"));
  for (const NodeId node_id : kSequencerIds) {
    EXPECT_EQ(count_arena_files(node_id), 0);
  }
}

TEST_F(Archival, MemberIsHealthyOnlyOnceItsCorruptDeletedBlobIsRemoved) {
  options.archival_delay = 60s;
  start_cluster();
  simulation.run_for(1s);
  for (const NodeId node_id : kSequencerIds) {
    log_hosts[node_id]->request_snapshot(kPartitionId);
  }
  simulation.run_for(1s);
  // The only intact copy is unreachable.
  get_machine({2}).kill_process();
  get_machine({3}).kill_process();
  for (const NodeId node_id : {NodeId{1}, NodeId{3}}) {
    ASSERT_TRUE(get_machine(node_id).get_disk().flip_random_bit(simulation.get_random(), ".scene"));
  }
  start_node({3});
  simulation.run_for(3s);
  const auto is_healthy = [&] { return log_hosts[NodeId{3}]->is_healthy(); };
  ASSERT_FALSE(is_healthy());

  pb::ArenaRequest request;
  request.set_partition_id(kPartitionId.value);
  request.mutable_deletion()->set_arena_id(arena_id.value);
  get_gateway().send_request(wait_for_leader(), request);
  wait_until(is_healthy);
  EXPECT_EQ(count_arena_files({3}), 0);
  EXPECT_FALSE(branches.contains("blob.lost"));
}

TEST_F(Archival, ManySmallEntriesThatWriteBlobsCauseASnapshot) {
  log_options.snapshot_interval_bytes = 1 << 20;
  start_cluster();
  for (int index = 0; index < 300; ++index) {
    create_arena(std::to_string(index));
  }
  simulation.run_for(2s);
  EXPECT_EQ(count_files({1}, "log/partition-0001"), 1);
}

TEST_F(Archival, RetentionDeletesOnlyUnchangedArenasWithoutExperiments) {
  options.arena_retention = 30s;
  start_cluster();
  const std::vector<ExportedCommand> commands = run_lesson();
  ASSERT_TRUE(save_experiment("a", 1, 10).has_experiment());
  create_arena("unused");
  simulation.run_for(60s);
  EXPECT_THAT(list_ids(0, 0, ""), ElementsAre(arena_id.value));
  EXPECT_EQ(count_files({1}, "/20001."), 0);
  EXPECT_EQ(export_commands(), commands);

  delete_experiment(1);
  simulation.run_for(25s);
  EXPECT_THAT(list_ids(0, 0, ""), SizeIs(1));
  simulation.run_for(20s);
  EXPECT_THAT(list_ids(0, 0, ""), SizeIs(0));
}

TEST_F(Archival, HistoryRetentionBoundsTheFilesAndKeepsExperiments) {
  options.history_retention_ticks = 600;
  start_cluster();
  watch_arena();
  simulation.run_for(3s);
  const pb::Experiment experiment = save_experiment("a", 1, 100).experiment();
  const std::vector<uint64_t> hashes = read_hashes(experiment);
  simulation.run_for(60s);
  const pb::ArenaDescription arena = inspect_arena();
  EXPECT_GT(arena.first_tick(), arena.verified_tick() - 1500);
  EXPECT_LE(arena.first_tick(), arena.verified_tick() - 599);
  EXPECT_LT(count_arena_files({1}), 60);
  EXPECT_EQ(read_hashes(experiment), hashes);
  EXPECT_THAT(read_page(200, 0, false).error_message(), HasSubstr("begins at"));

  pb::HistoryPage page;
  ASSERT_TRUE(page.ParseFromString(read_page(0, 0, false).history()));
  EXPECT_FALSE(page.checkpoint().empty());
  delete_experiment(experiment.experiment_id());
  simulation.run_for(1s);
  EXPECT_EQ(count_files({1}, ".scene"), 0);
}

TEST_F(Archival, OutcomeInTrimmedHistoryIsUnknownAndARecentOneIsResolved) {
  options.history_retention_ticks = 600;
  start_cluster();
  run_lesson();
  watch_arena();
  simulation.run_for(40s);
  ASSERT_GT(inspect_arena().first_tick(), 600);
  const auto& old_session =
      open_session({.epoch = 2, .first_unresolved_sequence = 60, .opened_tick = 1});
  EXPECT_EQ(ErrorCode(old_session.closed.value().error_code()), ErrorCode::kOutcomeUnknown);

  // The leader cannot tell a new session from a discarded one, except by its opened_tick.
  const uint64_t opened_tick = open_session({.session_id = 8}).opened.value().tick();
  SessionOptions session{.session_id = 8, .epoch = 2, .first_unresolved_sequence = 1};
  EXPECT_EQ(ErrorCode(open_session(session).closed.value().error_code()),
            ErrorCode::kOutcomeUnknown);
  session.epoch = 3;
  session.opened_tick = opened_tick;
  const auto& handle = open_session(session);
  EXPECT_THAT(handle.opened.value().saved_commands(), SizeIs(0));

  submit_commands(handle, 2, 80);
  EXPECT_EQ(get_resolved_commands(
                open_session({.session_id = 8, .epoch = 4, .first_unresolved_sequence = 2})),
            get_acknowledged_commands(handle));
}

TEST_F(Archival, PageStartsAtAKeptCheckpointAndStaysWithinItsExperiment) {
  start_cluster();
  watch_arena();
  simulation.run_for(40s);
  pb::HistoryPage page;
  ASSERT_TRUE(page.ParseFromString(read_page(1500, 0, true).history()));
  EXPECT_FALSE(page.checkpoint().empty());
  EXPECT_LE(page.first_tick(), 1500);
  EXPECT_GT(page.first_tick(), 1500 - 8 * 90);

  EXPECT_THAT(read_hashes(save_experiment("a", 1, 45).experiment()), SizeIs(45));
  EXPECT_THAT(read_page(47, 1, false).error_message(), HasSubstr("ends at tick 45"));
}

TEST_F(Archival, EntryOfAnUnknownVersionTakesTheMemberOutOfServiceAndIsKept) {
  log_options.snapshot_interval_bytes = 1 << 20;
  start_cluster();
  get_machine({3}).kill_process();
  FileSystem& disk = get_machine({3}).get_disk();
  const raft::RaftLog log = raft::read_stored_partitions(disk).value().at(kPartitionId).log->log;
  pb::WalBatch batch;
  pb::WalRecord& record = *batch.add_records();
  record.set_partition_id(kPartitionId.value);
  record.set_log_id(raft::read_stored_partitions(disk).value().at(kPartitionId).file.log_id.value);
  record.set_term(log.get_last().term.value);
  raft::encode(log.get_last(), *record.mutable_previous());
  raft::encode(raft::Position{.term = log.get_last().term, .index = log.get_last_index().next()},
               *record.mutable_committed());
  pb::SequencerEntry entry;
  entry.set_format_version(kPartitionFormatVersion + 1);
  record.add_entries()->set_term(record.term());
  record.mutable_entries(0)->set_payload(entry.SerializeAsString());
  ASSERT_TRUE(replace_file(disk, "log/wal-00000099",
                           encode_wal_blocks(1'000'000, batch.SerializeAsString())));
  start_node({3});
  simulation.run_for(3s);
  EXPECT_TRUE(branches.contains("log.member_failed"));
  const raft::RaftLog kept = raft::read_stored_partitions(disk).value().at(kPartitionId).log->log;
  EXPECT_EQ(kept.get_entry(log.get_last_index().next()).payload(), entry.SerializeAsString());
}

TEST(StoredFormats, PartitionFileAndArenaRecordOfAnUnknownVersionAreRefused) {
  Simulation simulation;
  MemoryFileSystem& disk = simulation.add_machine("a").get_disk();
  Bytes version;
  ByteWriter(version).write(uint32_t{3});
  Bytes file;
  ByteWriter(file).write(hash_bytes(version));
  ASSERT_TRUE(replace_file(disk, "log/partition-0001", file + version));
  EXPECT_EQ(raft::read_stored_partitions(disk).error().message,
            "log/partition-0001: version=3 is not in the supported range 1 to 2");

  pb::ArenaRecord arena;
  arena.set_format_version(5);
  EXPECT_EQ(parse_arena_record(arena.SerializeAsString()).error().message,
            "arena record has format_version=5, expected 1 to 4");
}

}  // namespace
}  // namespace tickarena
