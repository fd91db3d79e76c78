#include "roles/sequencer/partition_state.hpp"

#include <algorithm>

#include "base/assert.hpp"
#include "base/coverage.hpp"
#include "base/random.hpp"
#include "history/records/access_records.hpp"
#include "history/records/experiment_records.hpp"
#include "history/records/history_chunk.hpp"
#include "history/records/session_records.hpp"

namespace tickarena {
namespace {

/// The older one serves if the newer one is lost before it reaches the other members.
constexpr int kCheckpointCountMax = 2;
/// One in this many older checkpoints is kept, which bounds the replay to any tick.
constexpr uint64_t kKeptCheckpointInterval = 8;
/// A further fence replaces the oldest one.
constexpr int kFenceCountMax = 8;

void change_replicas(pb::ArenaRecord& arena, const pb::ReplicaChange& change) {
  auto& replicas = *arena.mutable_replicas();
  const auto& removed_ids = change.removed_replica_ids();
  replicas.erase(std::remove_if(replicas.begin(), replicas.end(),
                                [&](const pb::ReplicaRecord& replica) {
                                  return std::ranges::count(removed_ids, replica.replica_id()) != 0;
                                }),
                 replicas.end());
  for (pb::ReplicaRecord& replica : replicas) {
    if (replica.replica_id() == change.promoted_replica_id()) {
      replica.clear_predecessor_id();
    }
  }
  for (const pb::ReplicaRecord& added_replica : change.added_replicas()) {
    arena.set_last_replica_id(arena.last_replica_id() + 1);
    pb::ReplicaRecord& replica = *replicas.Add() = added_replica;
    replica.set_replica_id(arena.last_replica_id());
    replica.set_first_tick(get_checkpoint_tick(arena).value);
  }
  for (const pb::FencedReplica& fence : change.fences()) {
    if (arena.fences_size() == kFenceCountMax) {
      arena.mutable_fences()->DeleteSubrange(0, 1);
    }
    *arena.add_fences() = fence;
  }
  if (change.has_lost_majority()) {
    arena.set_suspect_tick(get_committed_tick(arena).value);
  }
  arena.set_replica_set_version(arena.replica_set_version() + 1);
  arena.set_is_awake(true);
}

bool is_segment_due(const pb::ArenaRecord& arena) {
  const pb::ArenaProperties& properties = arena.properties();
  const auto hash_count = static_cast<uint64_t>(arena.tail().state_hashes_size());
  const uint64_t tick_count = properties.segment_tick_count();
  // The offset keeps arenas that started together from writing their segments together.
  return arena.tail().encoded_ticks().size() >= properties.segment_bytes() ||
         (hash_count >= tick_count &&
          hash_count >= tick_count + mix_bits(arena.arena_id()) % tick_count);
}

}  // namespace

tl::unexpected<Error> make_arena_not_found_error(ArenaId arena_id) {
  return make_error(ErrorCode::kNotFound, "arena_id={} does not exist", arena_id);
}

PartitionState::PartitionState(PartitionId partition_id, PartitionBlobs& blobs)
    : partition_id_(partition_id), blobs_(blobs) {}

const pb::ArenaRecord* PartitionState::find_arena(ArenaId arena_id) const {
  const auto arena = arenas_.find(arena_id);
  return arena == arenas_.end() || arena->second.missing_blob_count() != 0 ? nullptr
                                                                           : &arena->second;
}

std::optional<ParticipantId> PartitionState::find_participant(ArenaId arena_id,
                                                              const std::string& subject) const {
  const pb::ArenaRecord* arena = find_arena(arena_id);
  return arena == nullptr ? std::nullopt
                          : participant_indexes_[arena_id].find_participant(*arena, subject);
}

std::optional<std::string> PartitionState::find_lost_record(ArenaId arena_id) const {
  if (const auto archived = catalog_.find_arena(arena_id)) {
    if (std::string name = get_record_name(arena_id, archived->archival_count());
        blobs_.get_lost_names().contains(name)) {
      return name;
    }
  }
  return std::nullopt;
}

tl::unexpected<Error> PartitionState::make_lookup_error(ArenaId arena_id) const {
  if (const std::optional<std::string> name = find_lost_record(arena_id)) {
    return make_error(ErrorCode::kCorruptData, "arena_id={} has lost its record: {}", arena_id,
                      make_lost_blob_error(*name).value().message);
  }
  return catalog_.contains(arena_id)
             ? make_error(ErrorCode::kUnavailable, "arena_id={} is not loaded yet", arena_id)
             : make_arena_not_found_error(arena_id);
}

pb::ArenaRecord* PartitionState::find_arena_to_change(ArenaId arena_id) {
  const auto arena = arenas_.find(arena_id);
  if (arena == arenas_.end()) {
    return nullptr;
  }
  if (snapshot_writer_) {
    snapshot_writer_->preserve_record(arena->second);
  }
  return &arena->second;
}

void PartitionState::apply_entry(pb::SequencerEntry& entry, StateObserver* observer) {
  TICKARENA_ASSERT_EQ(entry.format_version(), kPartitionFormatVersion);
  for (pb::ControlRecord& record : *entry.mutable_records()) {
    apply_record(record, observer);
  }
  prefetcher_.prefetch_records(arenas_, entry);
  std::span<const pb::ProposedCommand* const> commands(entry.commands().data(),
                                                       entry.commands_size());
  for (const pb::ArenaUpdate& update : entry.updates()) {
    TICKARENA_ASSERT(update.command_count() <= commands.size());
    if (pb::ArenaRecord* arena = find_arena_to_change({update.arena_id()})) {
      apply_update(*arena, update, commands.first(update.command_count()), observer);
    }
    commands = commands.subspan(update.command_count());
  }
}

void PartitionState::apply_record(pb::ControlRecord& record, StateObserver* observer) {
  if (apply_lifecycle_record(record, observer)) {
    return;
  }
  const ArenaId arena_id{record.arena_id()};
  pb::ArenaRecord* arena =
      find_arena(arena_id) != nullptr ? find_arena_to_change(arena_id) : nullptr;
  if (arena != nullptr) {
    arena->set_change_count(arena->change_count() + 1);
  }

  if (record.has_history_trim()) {
    if (arena != nullptr) {
      trim_history(*arena, *record.mutable_history_trim());
    }
  } else if (record.has_deletion()) {
    apply_deletion(arena, record, observer);
  } else if (record.has_saved_experiment() || record.has_deleted_experiment_id()) {
    const Result<pb::Experiment> experiment =
        arena != nullptr ? apply_experiment_change(*arena, record) : make_lookup_error(arena_id);
    if (observer != nullptr) {
      observer->on_experiment_changed(experiment);
    }
  } else if (record.has_access_change()) {
    const Result<pb::AccessChangeResult> result =
        arena != nullptr ? change_access(*arena, record.access_change())
                         : make_lookup_error(arena_id);
    if (observer != nullptr) {
      observer->on_access_changed(arena_id, record.access_change(), result);
    }
  } else if (record.has_session_opening()) {
    const Result<ParticipantId> participant_id =
        arena != nullptr
            ? open_session(*arena, participant_indexes_[arena_id], record.session_opening())
            : make_lookup_error(arena_id);
    if (observer != nullptr) {
      observer->on_session_opened(arena_id, record.session_opening(), participant_id);
    }
  } else if (record.has_checkpoint()) {
    if (arena != nullptr) {
      add_checkpoint(*arena, record.checkpoint());
    } else {
      blobs_.remove(get_checkpoint_name(arena_id, {record.checkpoint().tick()}));
    }
  } else if (arena != nullptr) {
    const ReplicaRecords previous_replicas = arena->replicas();
    if (record.has_replica_change()) {
      change_replicas(*arena, record.replica_change());
    } else {
      TICKARENA_ASSERT(record.has_hibernation() || record.has_suspension());
      stop_arena(*arena);
      arena->set_is_suspended(record.has_suspension());
      arena->set_suspension_reason(record.suspension().reason());
    }
    if (observer != nullptr) {
      observer->on_replicas_changed(*arena, record, previous_replicas);
    }
  }
}

void PartitionState::apply_deletion(pb::ArenaRecord* arena, const pb::ControlRecord& record,
                                    StateObserver* observer) {
  const ArenaId arena_id{record.arena_id()};
  const std::optional<pb::ArchivedArena> archived = catalog_.find_arena(arena_id);
  if (archived && !record.deletion().deletes_archived_arena()) {
    if (observer != nullptr) {
      observer->on_experiment_changed(make_lookup_error(arena_id));
    }
    return;
  }
  // Decided here, not when proposed, because a save may precede the deletion in the log.
  uint32_t experiment_count = arena != nullptr ? arena->experiments_size() : 0;
  if (archived) {
    experiment_count = archived->description().experiment_count();
  }
  if (experiment_count > 0 && !record.deletion().deletes_experiments()) {
    if (observer != nullptr) {
      observer->on_experiment_changed(
          make_error(ErrorCode::kConflict,
                     "arena_id={} has experiment_count={}; delete its experiments first, or set "
                     "delete_experiments",
                     arena_id, experiment_count));
    }
    return;
  }
  if (observer != nullptr) {
    observer->on_arena_deleting(arena_id, arena);
  }
  if (arena != nullptr) {
    delete_arena(*arena);
  } else if (archived) {
    // Without its record, which may be lost or too large for a full disk's WAL.
    catalog_.erase_arena(arena_id);
    blobs_.remove_arena(arena_id);
  }
}

Result<pb::Experiment> PartitionState::apply_experiment_change(pb::ArenaRecord& arena,
                                                               pb::ControlRecord& record) {
  if (record.has_deleted_experiment_id()) {
    const std::vector<std::string> previous_names = list_arena_blobs(arena);
    Result<pb::Experiment> experiment = change_experiments(arena, record);
    drop_unused_segments(arena);
    remove_unused_blobs(arena, previous_names);
    return experiment;
  }
  const std::vector<Tick> start_ticks = get_start_ticks(arena);
  Result<pb::Experiment> experiment = change_experiments(arena, record);
  if (experiment && !std::ranges::binary_search(start_ticks, Tick{experiment->first_tick()})) {
    blobs_.write_frame(get_start_name({arena.arena_id()}, {experiment->first_tick()}),
                       std::move(*record.mutable_saved_experiment()->mutable_start_frame()));
  }
  return experiment;
}

void PartitionState::add_checkpoint(pb::ArenaRecord& arena,
                                    const pb::CheckpointRecord& checkpoint) {
  const ArenaId arena_id{arena.arena_id()};
  TICKARENA_ASSERT(Tick{checkpoint.tick()} > get_checkpoint_tick(arena));
  if (arena.checkpoints_size() == kCheckpointCountMax) {
    if ((arena.checkpoint_count() + 1 - kCheckpointCountMax) % kKeptCheckpointInterval == 0) {
      *arena.add_kept_checkpoints() = arena.checkpoints(0);
    } else {
      blobs_.remove(get_checkpoint_name(arena_id, {arena.checkpoints(0).tick()}));
    }
    arena.mutable_checkpoints()->DeleteSubrange(0, 1);
  }
  *arena.add_checkpoints() = checkpoint;
  arena.set_checkpoint_count(arena.checkpoint_count() + 1);
  blobs_.require(get_checkpoint_name(arena_id, {checkpoint.tick()}));
}

void PartitionState::stop_arena(pb::ArenaRecord& arena) {
  arena.set_is_awake(false);
  arena.clear_replicas();
  arena.set_replica_set_version(arena.replica_set_version() + 1);
  discard_sessions(arena);
  write_segment(arena);
}

void PartitionState::apply_update(pb::ArenaRecord& arena, const pb::ArenaUpdate& update,
                                  std::span<const pb::ProposedCommand* const> commands,
                                  StateObserver* observer) {
  pb::HistoryChunk& tail = *arena.mutable_tail();
  if (!update.verified_hashes().empty()) {
    tail.mutable_state_hashes()->MergeFrom(update.verified_hashes());
    TICKARENA_ASSERT(get_verified_tick(arena) <= get_committed_tick(arena));
    if (is_segment_due(arena)) {
      write_segment(arena);
    }
  }
  if (!update.closes_tick()) {
    return;
  }

  closing_tick_.Clear();
  closing_tick_.set_tick(get_last_tick(tail).next().value);
  if (!arena.scheduled_ticks().empty() && arena.scheduled_ticks(0).tick() == closing_tick_.tick()) {
    record_coverage("sequencer.scheduled_tick");
    closing_tick_.Swap(arena.mutable_scheduled_ticks(0));
    arena.mutable_scheduled_ticks()->DeleteSubrange(0, 1);
  }
  for (const pb::ProposedCommand* command : commands) {
    save_command(arena, *command, observer);
  }
  append_tick(tail, closing_tick_);
  arena.set_command_count(arena.command_count() + closing_tick_.commands_size());
  if (observer != nullptr) {
    observer->on_tick_committed(arena, closing_tick_);
  }
}

void PartitionState::save_command(pb::ArenaRecord& arena, const pb::ProposedCommand& command,
                                  StateObserver* observer) {
  const ArenaId arena_id{arena.arena_id()};
  pb::SessionRecord* session =
      find_session(arena, {command.participant_id()}, {command.session_id()});
  if (session == nullptr || session->epoch() != command.epoch() ||
      command.sequence() <= session->last_sequence()) {
    record_coverage("sequencer.command_fenced");
    if (observer != nullptr) {
      observer->on_command_fenced(arena_id, command);
    }
    return;
  }
  // Scheduled commands come first in their tick, so their indexes are known when they are saved.
  pb::LoggedTick& tick = command.target_tick() > closing_tick_.tick()
                             ? get_scheduled_tick(arena, command.target_tick())
                             : closing_tick_;
  const auto index = static_cast<uint32_t>(tick.commands_size());
  record_outcome(*session, command.sequence(), {tick.tick()}, index);
  if (observer != nullptr) {
    observer->on_command_saved(arena_id, command, {tick.tick()}, index);
  }
  pb::LoggedCommand& logged = *tick.add_commands();
  logged.set_participant_id(command.participant_id());
  logged.set_is_teacher(command.is_teacher());
  logged.set_session_id(command.session_id());
  logged.set_sequence(command.sequence());
  logged.set_data(command.data());
}

void PartitionState::write_segment(pb::ArenaRecord& arena) {
  if (arena.tail().state_hashes().empty()) {
    return;
  }
  if (snapshot_writer_) {
    snapshot_writer_->preserve_tail(arena);
  }
  const Tick first_tick{arena.tail().first_tick()};
  arena.add_segment_first_ticks(first_tick.value);
  blobs_.write(get_segment_name({arena.arena_id()}, first_tick),
               cut_segment(*arena.mutable_tail()));
}

void PartitionState::begin_snapshot() {
  pb::SequencerSnapshot header;
  header.set_format_version(kPartitionFormatVersion);
  header.set_last_serial_number(last_serial_number_);
  header.set_reserved_serial_number(reserved_serial_number_);
  snapshot_writer_.emplace(arenas_, header, catalog_.share_pages());
}

std::optional<std::vector<Bytes>> PartitionState::continue_snapshot() {
  if (!snapshot_writer_->write_slice()) {
    return std::nullopt;
  }
  std::vector<Bytes> pieces = snapshot_writer_->take_pieces();
  snapshot_writer_.reset();
  return pieces;
}

Result<void> PartitionState::load_snapshot(ByteView snapshot) {
  pb::SequencerSnapshot parsed;
  if (!parsed.ParseFromArray(snapshot.data(), static_cast<int>(snapshot.size()))) {
    return make_error(ErrorCode::kCorruptData, "snapshot of partition_id={} does not parse",
                      partition_id_);
  }
  if (parsed.format_version() != kPartitionFormatVersion) {
    return make_error(ErrorCode::kUnsupportedVersion,
                      "snapshot of partition_id={} has format_version={}, expected {}",
                      partition_id_, parsed.format_version(), kPartitionFormatVersion);
  }
  std::optional<ArenaCatalog> catalog = ArenaCatalog::load(parsed.archived_arenas());
  if (!catalog) {
    return make_error(ErrorCode::kCorruptData,
                      "an archived arena of partition_id={} does not parse", partition_id_);
  }
  catalog_ = std::move(*catalog);
  last_serial_number_ = parsed.last_serial_number();
  reserved_serial_number_ = parsed.reserved_serial_number();
  snapshot_writer_.reset();
  arenas_.clear();
  created_arenas_.clear();
  participant_indexes_.clear();
  for (pb::ArenaRecord& arena : *parsed.mutable_arenas()) {
    insert_arena(std::move(arena));
  }
  return {};
}

}  // namespace tickarena
