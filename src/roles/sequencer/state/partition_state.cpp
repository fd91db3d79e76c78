#include "roles/sequencer/state/partition_state.hpp"

#include <algorithm>

#include "base/assert.hpp"
#include "base/coverage.hpp"
#include "base/random.hpp"
#include "history/records/access_records.hpp"
#include "history/records/engine_records.hpp"
#include "history/records/experiment_records.hpp"
#include "history/records/history_chunk.hpp"
#include "history/records/program_records.hpp"
#include "history/records/session_records.hpp"
#include "history/records/stored_blobs.hpp"
#include "history/records/suspension_reason.hpp"
#include "roles/sequencer/state/arena_packs.hpp"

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
    if (get_verified_tick(arena).value >= arena.suspect_tick() + kSuspensionResetTickCount) {
      arena.clear_suspension_count();
    }
    arena.set_suspect_tick(get_committed_tick(arena).value);
  }
  if (change.ends_suspension()) {
    arena.set_is_suspended(false);
    arena.clear_suspension_reason();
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

PartitionState::PartitionState(PartitionId partition_id, BlobSink& blobs,
                               uint32_t format_version_max)
    : blobs_(blobs), table_(partition_id, format_version_max) {}

std::optional<std::string> PartitionState::find_lost_record(ArenaId arena_id) const {
  if (const auto archived = get_catalog().find_arena(arena_id)) {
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
  return get_catalog().contains(arena_id)
             ? make_error(ErrorCode::kUnavailable, "arena_id={} is not loaded yet", arena_id)
             : make_arena_not_found_error(arena_id);
}

void PartitionState::apply_entry(pb::SequencerEntry& entry, StateObserver* observer) {
  TICKARENA_ASSERT(table_.supports_format(entry.format_version()));
  table_.set_entry_version(entry.format_version());
  for (pb::ControlRecord& record : *entry.mutable_records()) {
    apply_record(record, observer);
  }
  prefetcher_.prefetch_records(table_.get_record_index(), entry);
  std::span<const pb::ProposedCommand* const> commands(entry.commands().data(),
                                                       entry.commands_size());
  for (const pb::ArenaUpdate& update : entry.updates()) {
    TICKARENA_ASSERT(update.command_count() <= commands.size());
    if (pb::ArenaRecord* arena = table_.find_arena_to_change({update.arena_id()})) {
      apply_update(*arena, update, commands.first(update.command_count()), observer);
    }
    commands = commands.subspan(update.command_count());
  }
}

void PartitionState::apply_record(pb::ControlRecord& record, StateObserver* observer) {
  if (record.has_directory_change()) {
    const Result<pb::DirectoryChangeResult> result =
        table_.change_directory(record.directory_change());
    if (observer != nullptr) {
      observer->on_directory_changed(result);
    }
    return;
  }
  if (apply_lifecycle_record(record, observer)) {
    return;
  }
  const ArenaId arena_id{record.arena_id()};
  const bool includes_incomplete = record.has_deletion() && table_.get_entry_version() >= 2;
  pb::ArenaRecord* arena = includes_incomplete || find_arena(arena_id) != nullptr
                               ? table_.find_arena_to_change(arena_id)
                               : nullptr;
  if (arena != nullptr) {
    arena->set_change_count(arena->change_count() + 1);
  }

  if (record.has_history_trim()) {
    if (arena != nullptr) {
      lifecycle_.trim_history(*arena, *record.mutable_history_trim());
    }
  } else if (record.has_deletion()) {
    apply_deletion(arena, record, observer);
  } else if (record.has_saved_experiment() || record.has_deleted_experiment_id()) {
    const Result<pb::Experiment> experiment =
        arena != nullptr ? lifecycle_.apply_experiment_change(*arena, record)
                         : make_lookup_error(arena_id);
    if (observer != nullptr) {
      observer->on_experiment_changed(experiment);
    }
  } else if (record.has_access_change()) {
    const Result<pb::AccessChangeResult> result =
        arena != nullptr ? apply_access_change(*arena, record) : make_lookup_error(arena_id);
    if (observer != nullptr) {
      observer->on_access_changed(arena_id, record.access_change(), result);
    }
  } else if (record.has_session_opening()) {
    const Result<ParticipantId> participant_id =
        arena != nullptr
            ? open_session(*arena, table_.get_participant_index(arena_id), record.session_opening())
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
      while (record.suspension().closes_scheduled_ticks() && !arena->scheduled_ticks().empty()) {
        pb::ArenaUpdate update;
        update.set_closes_tick(true);
        // No replica runs these ticks, so the observer does not receive them.
        apply_update(*arena, update, {}, nullptr);
      }
      stop_arena(*arena);
      if (record.hibernation().tick_cost_us() != 0) {
        arena->set_last_tick_cost_us(record.hibernation().tick_cost_us());
      }
      arena->set_is_suspended(record.has_suspension());
      arena->set_suspension_reason(record.suspension().reason());
      arena->set_suspension_count(record.suspension().suspension_count());
    }
    if (observer != nullptr) {
      observer->on_replicas_changed(*arena, record, previous_replicas);
    }
  }
}

Result<pb::AccessChangeResult> PartitionState::apply_access_change(
    pb::ArenaRecord& arena, const pb::ControlRecord& record) {
  if (record.access_change().has_program_change()) {
    return change_programs(arena, table_.get_program_evictor({arena.arena_id()}),
                           record.access_change(), table_.get_entry_version())
        .map([](pb::ProgramStore programs) {
          pb::AccessChangeResult result;
          *result.mutable_programs() = std::move(programs);
          return result;
        });
  }
  if (record.ticket_id() != 0) {
    // change_access() itself ignores a further copy.
    TICKARENA_RETURN_IF_ERROR(table_.get_directory().find_ticket(record.ticket_id()));
  }
  Result<pb::AccessChangeResult> result = change_access(arena, record.access_change());
  if (result && record.ticket_id() != 0) {
    table_.get_directory().use_ticket(record.ticket_id(), arena.arena_id());
  }
  return result;
}

bool PartitionState::apply_lifecycle_record(pb::ControlRecord& record, StateObserver* observer) {
  const ArenaId arena_id{record.arena_id()};
  Result<pb::ArenaDescription> description;
  if (record.has_creation() || record.has_restored_record()) {
    description = lifecycle_.apply_creation(record);
  } else if (record.has_uploaded_blob()) {
    description = lifecycle_.add_uploaded_blob(*record.mutable_uploaded_blob());
  } else if (record.has_reserved_serial_number()) {
    table_.reserve_serial_numbers(record.reserved_serial_number());
  } else if (record.has_pack_change()) {
    apply_pack_change(table_, blobs_, arena_id, *record.mutable_pack_change());
    return true;
  } else if (record.has_archival()) {
    lifecycle_.archive_arena(arena_id, record.archival());
  } else if (record.has_loaded_record()) {
    lifecycle_.load_arena(*record.mutable_loaded_record());
  } else {
    return false;
  }
  if (observer != nullptr && (record.has_archival() || record.has_loaded_record())) {
    observer->on_archival_change(arena_id);
  } else if (observer != nullptr) {
    observer->on_arena_created(description);
  }
  return true;
}

void PartitionState::apply_deletion(pb::ArenaRecord* arena, const pb::ControlRecord& record,
                                    StateObserver* observer) {
  const ArenaId arena_id{record.arena_id()};
  const std::optional<pb::ArchivedArena> archived = get_catalog().find_arena(arena_id);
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
    lifecycle_.delete_arena(*arena, record.deletion().retains_blob_digests());
  } else if (archived) {
    lifecycle_.delete_archived_arena(arena_id);
  }
}

void PartitionState::add_checkpoint(pb::ArenaRecord& arena,
                                    const pb::CheckpointRecord& checkpoint) {
  const ArenaId arena_id{arena.arena_id()};
  TICKARENA_ASSERT(Tick{checkpoint.tick()} > get_checkpoint_tick(arena));
  const bool may_replace_stored_blob =
      std::ranges::any_of(arena.checkpoints(), [&](const auto& recent) {
        return find_pack_entry(arena, make_blob_id(BlobKind::kCheckpoint, recent.tick()))
            .has_value();
      });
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
  if (may_replace_stored_blob) {
    release_unused_packs(table_.get_pack_registry(), arena);
  }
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
  save_commands(arena, commands, observer);
  if (update.engine_version() != 0) {
    upgrade_engine(arena, update.engine_version(), closing_tick_);
  }
  append_tick(tail, closing_tick_);
  arena.set_command_count(arena.command_count() + closing_tick_.commands_size());
  if (observer != nullptr) {
    observer->on_tick_committed(arena, closing_tick_);
  }
}

void PartitionState::save_commands(pb::ArenaRecord& arena,
                                   std::span<const pb::ProposedCommand* const> commands,
                                   StateObserver* observer) {
  const ArenaId arena_id{arena.arena_id()};
  // Scheduled commands come first in their tick, so their indexes are known when they are saved.
  // Those for the closing tick get their elements before any unscheduled command is appended.
  int reserved_index = closing_tick_.commands_size();
  accepted_commands_.clear();
  for (const pb::ProposedCommand* command : commands) {
    pb::SessionRecord* session =
        find_session(arena, {command->participant_id()}, {command->session_id()});
    if (session == nullptr || session->epoch() != command->epoch() ||
        command->sequence() <= session->last_sequence()) {
      record_coverage("sequencer.command_fenced");
      if (observer != nullptr) {
        observer->on_command_fenced(arena_id, *command);
      }
      continue;
    }
    session->set_last_sequence(command->sequence());
    accepted_commands_.emplace_back(command, session);
    if (command->targets_closing_tick()) {
      closing_tick_.add_commands();
    }
  }

  for (const auto& [command, session] : accepted_commands_) {
    pb::LoggedTick& tick = command->target_tick() > closing_tick_.tick()
                               ? get_scheduled_tick(arena, command->target_tick())
                               : closing_tick_;
    const bool is_reserved = command->targets_closing_tick();
    const auto index = static_cast<uint32_t>(is_reserved ? reserved_index++ : tick.commands_size());
    record_outcome(*session, command->sequence(), {tick.tick()}, index);
    if (observer != nullptr) {
      observer->on_command_saved(arena_id, *command, {tick.tick()}, index);
    }
    pb::LoggedCommand& logged =
        is_reserved ? *tick.mutable_commands(static_cast<int>(index)) : *tick.add_commands();
    logged.set_participant_id(command->participant_id());
    logged.set_is_teacher(command->is_teacher());
    logged.set_session_id(command->session_id());
    logged.set_sequence(command->sequence());
    logged.set_data(command->data());
  }
}

void PartitionState::write_segment(pb::ArenaRecord& arena) {
  if (arena.tail().state_hashes().empty()) {
    return;
  }
  table_.prepare_tail_removal(arena);
  const Tick first_tick{arena.tail().first_tick()};
  arena.add_segment_first_ticks(first_tick.value);
  blobs_.write(get_segment_name({arena.arena_id()}, first_tick),
               cut_segment(*arena.mutable_tail()));
}

}  // namespace tickarena
