#include "roles/sequencer/state/partition_state.hpp"

#include <gtest/gtest.h>

#include <deque>
#include <numeric>

#include "history/records/history_chunk.hpp"
#include "support/simulation.hpp"

namespace tickarena {
namespace {

constexpr PartitionId kPartitionId{1};

class PartitionStateTest : public testing::Test {
 protected:
  void create_arena() {
    pb::SequencerEntry entry;
    pb::ArenaProperties& properties =
        *entry.add_records()->mutable_creation()->mutable_properties();
    properties.set_idempotency_key(std::to_string(random.draw()));
    properties.set_segment_tick_count(10);
    properties.set_segment_bytes(1000);
    apply_entry(entry);
  }

  /// Ticks every arena and changes some in other ways.
  void apply_random_entry() {
    pb::SequencerEntry entry;
    for (const auto& [arena_id, arena] : state.get_arenas()) {
      pb::ArenaUpdate& update = *entry.add_updates();
      update.set_arena_id(arena_id.value);
      update.set_closes_tick(true);
      if (get_verified_tick(arena) < get_committed_tick(arena) && random.draw_below(8) != 0) {
        update.add_verified_hashes(random.draw());
      }
      pb::ControlRecord& record = *entry.add_records();
      record.set_arena_id(arena_id.value);
      if (const uint64_t choice = random.draw_below(100); choice == 0) {
        record.mutable_deletion();
      } else if (choice < 3) {
        record.mutable_archival()->set_revision(get_revision(arena));
        archived_arenas.push_back(arena);
      } else if (choice < 7) {
        record.mutable_hibernation();
      } else {
        record.mutable_session_opening()->set_epoch(++last_epoch);
        pb::ProposedCommand& command = *entry.add_commands();
        update.set_command_count(1);
        command.set_epoch(last_epoch);
        command.set_target_tick(get_committed_tick(arena).value + random.draw_below(5));
        command.set_participant_id(1);
        command.set_sequence(last_epoch);
      }
    }
    if (archived_arenas.size() > 20) {
      pb::ArenaRecord& loaded = *entry.add_records()->mutable_loaded_record() =
          archived_arenas.front();
      loaded.set_archival_count(loaded.archival_count() + 1);
      archived_arenas.pop_front();
    }
    apply_entry(entry);
  }

  void apply_entry(pb::SequencerEntry& entry) {
    entry.set_format_version(kPartitionFormatVersion);
    state.apply_entry(entry, nullptr);
  }

  static Bytes serialize_arenas(const PartitionState& source) {
    Bytes bytes;
    for (const auto& [arena_id, arena] : source.get_arenas()) {
      arena.AppendToString(&bytes);
    }
    source.get_catalog().visit_arenas(
        {}, "", [&](const auto& arena) { return arena.AppendToString(&bytes); });
    return bytes;
  }

  Simulation simulation;
  SimulatedMachine& machine = simulation.add_machine("a");
  Environment& environment = machine.start_process();
  PeerNetwork& network = machine.emplace<PeerNetwork>(environment, NodeId{1}, "test");
  BlobStore& store = machine.emplace<BlobStore>(environment);
  std::shared_ptr<PartitionBlobs> blobs = std::make_shared<PartitionBlobs>(
      environment, store,
      machine.emplace<BlobRepairer>(environment, network, store, is_recomputable_blob),
      machine.emplace<PackStore>(environment, nullptr), kPartitionId);
  PartitionState state{kPartitionId, *blobs};
  Random random{1};
  uint32_t last_epoch = 0;
  std::deque<pb::ArenaRecord> archived_arenas;
};

TEST_F(PartitionStateTest, SnapshotHoldsTheStateAtItsStartWhileEntriesAreApplied) {
  for (int index = 0; index < 300; ++index) {
    create_arena();
  }
  for (int round = 0; round < 8; ++round) {
    const Bytes expected_arenas = serialize_arenas(state);
    state.begin_snapshot();
    std::optional<std::vector<Bytes>> pieces;
    int slice_count = 0;
    for (; !pieces; ++slice_count) {
      apply_random_entry();
      create_arena();
      pieces = state.continue_snapshot();
    }
    ASSERT_GT(slice_count, 2);
    PartitionState loaded(kPartitionId, *blobs);
    ASSERT_TRUE(loaded.load_snapshot(std::accumulate(pieces->begin(), pieces->end(), Bytes())));
    ASSERT_TRUE(serialize_arenas(loaded) == expected_arenas) << "round " << round;
  }
}

TEST_F(PartitionStateTest, CopyOfAVersion2RequestDoesNotRecreateADeletedArenaAfterASnapshot) {
  pb::SequencerEntry creations;
  creations.add_records()->mutable_creation()->mutable_properties()->set_idempotency_key("a");
  pb::ArenaRecord& restored = *creations.add_records()->mutable_restored_record();
  restored.set_first_tick(1);
  restored.mutable_tail()->set_first_tick(1);
  const auto apply_creations = [&](uint64_t nonce) {
    pb::SequencerEntry entry = creations;
    for (pb::ControlRecord& record : *entry.mutable_records()) {
      record.set_creation_nonce(nonce++);
    }
    apply_entry(entry);
    return state.get_arenas().size();
  };
  EXPECT_EQ(apply_creations(1), 2);
  pb::SequencerEntry deletions;
  for (const auto& [arena_id, arena] : state.get_arenas()) {
    pb::ControlRecord& record = *deletions.add_records();
    record.set_arena_id(arena_id.value);
    record.mutable_deletion();
  }
  apply_entry(deletions);
  state.begin_snapshot();
  const std::vector<Bytes> pieces = state.continue_snapshot().value();
  ASSERT_TRUE(state.load_snapshot(std::accumulate(pieces.begin(), pieces.end(), Bytes())));
  EXPECT_EQ(apply_creations(1), 0);
  EXPECT_EQ(apply_creations(3), 2);
}

TEST_F(PartitionStateTest, RecordInPartsOutlastsASnapshotButNotItsLeadership) {
  pb::ControlRecord creation;
  creation.mutable_creation()->set_scene("scene");
  const Bytes bytes = creation.SerializeAsString();
  const auto apply_part = [&](uint64_t leadership_id, size_t offset, size_t size) {
    pb::SequencerEntry entry;
    entry.set_leadership_id(leadership_id);
    pb::RecordPart& part = *entry.add_records()->mutable_part();
    part.set_offset(offset);
    part.set_data(bytes.substr(offset, size));
    part.set_is_last(offset + size == bytes.size());
    state.begin_entry({1}, entry);
    apply_entry(entry);
  };
  const auto take_snapshot = [&] {
    state.begin_snapshot();
    const std::vector<Bytes> pieces = state.continue_snapshot().value();
    return std::accumulate(pieces.begin(), pieces.end(), Bytes());
  };
  apply_part(1, 0, 5);
  const Bytes snapshot = take_snapshot();
  pb::SequencerEntry first_entry;
  first_entry.set_leadership_id(2);
  state.begin_entry({2}, first_entry);
  pb::SequencerSnapshot later_snapshot;
  ASSERT_TRUE(later_snapshot.ParseFromString(take_snapshot()));
  EXPECT_EQ(later_snapshot.partial_record(), "");

  ASSERT_TRUE(state.load_snapshot(snapshot));
  EXPECT_EQ(state.get_arenas().size(), 0);
  apply_part(1, 5, bytes.size() - 5);
  EXPECT_EQ(state.get_arenas().size(), 1);
}

TEST_F(PartitionStateTest, SnapshotOfAnUnknownVersionIsRefusedAndChangesNothing) {
  create_arena();
  pb::SequencerSnapshot snapshot;
  snapshot.set_format_version(kPartitionFormatVersion + 1);
  EXPECT_EQ(state.load_snapshot(snapshot.SerializeAsString()).error().code,
            ErrorCode::kUnsupportedVersion);
  EXPECT_EQ(state.get_arenas().size(), 1);
}

TEST_F(PartitionStateTest, SnapshotWaitsForBlobsAndRepeatsAFailedWrite) {
  machine.get_disk().set_full(true);
  create_arena();
  std::optional<Result<void>> result;
  const auto wait_until_durable = [&] {
    result.reset();
    blobs->wait_until_durable([&](const Result<void>& durable) { result = durable; });
    EXPECT_FALSE(result.has_value());
    simulation.run_for(1s);
    return result.value();
  };
  EXPECT_FALSE(wait_until_durable());
  machine.get_disk().set_full(false);
  blobs->retry_failed_writes();
  EXPECT_TRUE(wait_until_durable());
}

}  // namespace
}  // namespace tickarena
