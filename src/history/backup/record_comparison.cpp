#include "history/backup/record_comparison.hpp"

#include <algorithm>

#include "base/compression.hpp"
#include "history/records/arena_blobs.hpp"
#include "history/records/experiment_records.hpp"
#include "history/records/history_chunk.hpp"

namespace tickarena {
namespace {

bool is_absence(const Error& error) {
  return error.code == ErrorCode::kNotFound || error.code == ErrorCode::kCorruptData;
}

/// Experiments never change, and a deleted one never returns.
bool continues_experiments(const pb::ArenaRecord& stored, const pb::ArenaRecord& current) {
  return stored.last_experiment_id() <= current.last_experiment_id() &&
         std::ranges::all_of(current.experiments(), [&](const pb::Experiment& experiment) {
           const pb::Experiment* earlier = find_experiment(stored, experiment.experiment_id());
           return earlier == nullptr
                      ? experiment.experiment_id() > stored.last_experiment_id()
                      : earlier->SerializeAsString() == experiment.SerializeAsString();
         });
}

/// A revoked or erased link never returns.
bool continues_links(const pb::ArenaAccess& stored, const pb::ArenaAccess& current) {
  return stored.last_link_id() <= current.last_link_id() &&
         std::ranges::all_of(current.links(), [&](const pb::ShareLink& link) {
           const auto earlier =
               std::ranges::find(stored.links(), link.link_id(), &pb::ShareLink::link_id);
           return earlier == stored.links().end()
                      ? link.link_id() > stored.last_link_id()
                      : earlier->idempotency_key() == link.idempotency_key() &&
                            earlier->nonce() == link.nonce() &&
                            (link.is_revoked() || !earlier->is_revoked());
         });
}

bool continues_participants(const pb::ArenaRecord& stored, const pb::ArenaRecord& current) {
  const auto is_continued = [](const auto& earlier, const auto& participant) {
    return earlier.subject() == participant.subject() &&
           (participant.is_removed() || !earlier.is_removed());
  };
  return std::ranges::mismatch(stored.participants(), current.participants(), is_continued).in1 ==
         stored.participants().end();
}

uint64_t count_saved_commands(const pb::ArenaRecord& arena) {
  uint64_t count = arena.command_count();
  for (const pb::LoggedTick& tick : arena.scheduled_ticks()) {
    count += tick.commands_size();
  }
  return count;
}

/// True if `stored` can be an earlier state of `current`.
bool has_earlier_records(const pb::ArenaRecord& stored, const pb::ArenaRecord& current) {
  return stored.change_count() <= current.change_count() &&
         count_saved_commands(stored) <= count_saved_commands(current) &&
         stored.tail().first_tick() <= current.tail().first_tick() &&
         stored.access().settings_revision() <= current.access().settings_revision() &&
         stored.programs().last_program_id() <= current.programs().last_program_id() &&
         continues_experiments(stored, current) &&
         continues_links(stored.access(), current.access()) &&
         continues_participants(stored, current);
}

bool is_prefix(const pb::HistoryChunk& prefix, const pb::HistoryChunk& chunk) {
  return std::ranges::mismatch(prefix.state_hashes(), chunk.state_hashes()).in1 ==
         prefix.state_hashes().end();
}

Result<Bytes> download_data(ApiClient& client, const pb::ArenaDescription& arena,
                            const std::string& name) {
  return send_with_retries(client, "GET",
                           make_data_target({arena.arena_id()}, name, arena.log_generation(), {}));
}

Result<pb::ArenaRecord> download_record(ApiClient& client, const pb::ArenaDescription& arena) {
  return download_data(client, arena, "").and_then(parse_arena_record);
}

/// `current` is the record of `arena`. A later state keeps the first tick of each chunk.
Result<bool> continues_chunk(ApiClient& client, const pb::ArenaDescription& arena,
                             const pb::ArenaRecord& current, const pb::HistoryChunk& stored) {
  if (current.tail().first_tick() == stored.first_tick()) {
    return is_prefix(stored, current.tail());
  }
  if (!std::ranges::binary_search(current.segment_first_ticks(), stored.first_tick())) {
    return stored.first_tick() < current.first_tick();
  }
  const Result<pb::HistoryChunk> chunk =
      download_data(client, arena, get_segment_name({arena.arena_id()}, {stored.first_tick()}))
          .and_then(decompress_blob)
          .and_then(parse_segment);
  if (!chunk && is_absence(chunk.error())) {
    return true;
  }
  return chunk.map([&](const pb::HistoryChunk& segment) { return is_prefix(stored, segment); });
}

}  // namespace

Result<bool> has_lineage_position(ApiClient& client, const pb::ArenaRecord& stored,
                                  const pb::ArenaDescription& arena) {
  if (stored.lineage_position().leadership_id() == 0) {
    return false;
  }
  const Result<Bytes> data = send_with_retries(
      client, "GET",
      make_data_target({arena.arena_id()}, "", arena.log_generation(), stored.lineage_position()));
  if (data || is_absence(data.error())) {
    return true;
  }
  return data.error().code == ErrorCode::kConflict ? Result<bool>(false)
                                                   : tl::unexpected(data.error());
}

Result<bool> continues_record(ApiClient& client, const BackupDirectory& directory,
                              const std::string& entry, const pb::ArenaRecord& stored,
                              const pb::ArenaDescription& arena) {
  const Result<pb::ArenaRecord> current = download_record(client, arena);
  if (!current && is_absence(current.error())) {
    return get_revision(stored) <= arena.revision();
  }
  TICKARENA_RETURN_IF_ERROR(current);
  if (!has_earlier_records(stored, *current)) {
    return false;
  }
  for (const uint64_t first_tick : stored.segment_first_ticks()) {
    const Result<pb::HistoryChunk> segment =
        directory.read_blob(entry, get_segment_name({stored.arena_id()}, {first_tick}))
            .and_then(decompress_blob)
            .and_then(parse_segment);
    if (Result<bool> is_continued =
            segment ? continues_chunk(client, arena, *current, *segment) : true;
        !is_continued.value_or(false)) {
      return is_continued;
    }
  }
  return continues_chunk(client, arena, *current, stored.tail());
}

Result<void> check_names_and_settings(ApiClient& client, const pb::ArenaRecord& stored,
                                      const pb::ArenaDescription& arena) {
  const Result<pb::ArenaRecord> current = download_record(client, arena);
  if (!current && is_absence(current.error())) {
    return {};
  }
  TICKARENA_RETURN_IF_ERROR(current);
  const auto make_conflict_error = [&](const std::string& field) {
    return make_error(ErrorCode::kConflict,
                      "the cluster keeps its copy of arena_id={}, whose {} differs from this "
                      "backup's and may be from an older backup; for this backup's value, restore "
                      "into an empty cluster",
                      arena.arena_id(), field);
  };
  // Both revisions are 0 for a value that was set before format version 2.
  if (current->keeps_running() != stored.keeps_running() &&
      current->access().settings_revision() <= get_revision(stored)) {
    return make_conflict_error("keeps_running");
  }
  const int participant_count = std::min(stored.participants_size(), current->participants_size());
  for (int index = 0; index < participant_count; ++index) {
    if (const pb::ParticipantRecord& participant = current->participants(index);
        participant.name() != stored.participants(index).name() &&
        participant.opened_revision() <= get_revision(stored)) {
      return make_conflict_error(fmt::format("display name of participant_id={}", index + 1));
    }
  }
  return {};
}

Result<void> check_retired_record(const BackupDirectory& directory, const std::string& entry,
                                  const pb::ArenaRecord& stored) {
  const Result<pb::ArenaRecord> retired = directory.read_retired_record(entry);
  if (retired && get_revision(stored) < get_revision(*retired) &&
      has_earlier_records(stored, *retired) && !directory.may_be_superseded(entry)) {
    return make_error(ErrorCode::kConflict,
                      "the manifest lists arenas/{0}, but deleted/{0} has a higher revision, so "
                      "this copy mixes two backups; copy the backup again, or move one of the two "
                      "directories out of it",
                      entry);
  }
  return {};
}

}  // namespace tickarena
