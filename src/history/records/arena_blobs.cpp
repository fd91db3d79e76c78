#include "history/records/arena_blobs.hpp"

#include <algorithm>
#include <charconv>
#include <set>

namespace tickarena {
namespace {

std::vector<std::string> list_all_blobs(const pb::ArenaRecord& arena) {
  const ArenaId arena_id{arena.arena_id()};
  std::vector<std::string> names;
  for (const Tick first_tick : get_start_ticks(arena)) {
    names.push_back(get_start_name(arena_id, first_tick));
  }
  for (const uint64_t first_tick : arena.segment_first_ticks()) {
    names.push_back(get_segment_name(arena_id, {first_tick}));
  }
  const auto history_blob_count = std::ssize(names);
  for (const auto* checkpoints : {&arena.kept_checkpoints(), &arena.checkpoints()}) {
    for (const pb::CheckpointRecord& checkpoint : *checkpoints) {
      names.push_back(get_checkpoint_name(arena_id, {checkpoint.tick()}));
    }
  }
  // An import gets checkpoints while its last segment is missing, and missing blobs come last.
  if (arena.properties().is_imported()) {
    std::ranges::rotate(names, names.begin() + history_blob_count);
  }
  return names;
}

}  // namespace

std::string get_start_name(ArenaId arena_id, Tick first_tick) {
  return first_tick == Tick{1} ? fmt::format("{}.scene", arena_id)
                               : fmt::format("{}.start.{}", arena_id, first_tick);
}

std::string get_segment_name(ArenaId arena_id, Tick first_tick) {
  return fmt::format("{}.history.{}", arena_id, first_tick);
}

std::string get_checkpoint_name(ArenaId arena_id, Tick tick) {
  return fmt::format("{}.checkpoint.{}", arena_id, tick);
}

std::string get_record_name(ArenaId arena_id, uint64_t archival_count) {
  return fmt::format("{}.record.{}", arena_id, archival_count);
}

std::string get_participants_name(ArenaId arena_id, uint32_t missing_count) {
  return fmt::format("{}.participants.{}", arena_id, missing_count);
}

std::string rename_blob(std::string_view name, ArenaId arena_id) {
  return fmt::format("{}{}", arena_id, name.substr(std::min(name.find('.'), name.size())));
}

std::vector<Tick> get_start_ticks(const pb::ArenaRecord& arena) {
  std::vector<Tick> ticks{{arena.first_tick()}};
  for (const pb::Experiment& experiment : arena.experiments()) {
    ticks.push_back({experiment.first_tick()});
  }
  std::ranges::sort(ticks);
  ticks.erase(std::unique(ticks.begin(), ticks.end()), ticks.end());
  return ticks;
}

bool can_trim_at(const pb::ArenaRecord& arena, Tick tick) {
  return !arena.properties().is_imported() && tick.value >= arena.first_tick() &&
         !std::ranges::binary_search(get_start_ticks(arena), tick.next()) &&
         std::ranges::count(arena.retired_start_ticks(), tick.next().value) == 0;
}

void retire_start_tick(pb::ArenaRecord& arena, Tick first_tick) {
  std::set<uint64_t> checkpoint_ticks;
  for (const auto* checkpoints : {&arena.kept_checkpoints(), &arena.checkpoints()}) {
    for (const pb::CheckpointRecord& checkpoint : *checkpoints) {
      checkpoint_ticks.insert(checkpoint.tick());
    }
  }
  std::set<uint64_t> ticks(arena.retired_start_ticks().begin(), arena.retired_start_ticks().end());
  ticks.insert(first_tick.value);
  // Checkpoints are added in ascending order, so none can appear before a later one.
  std::erase_if(ticks, [&](uint64_t tick) {
    const auto checkpoint_tick = checkpoint_ticks.lower_bound(tick - 1);
    return checkpoint_tick != checkpoint_ticks.end() && *checkpoint_tick != tick - 1;
  });
  arena.mutable_retired_start_ticks()->Assign(ticks.begin(), ticks.end());
}

std::vector<std::string> list_arena_blobs(const pb::ArenaRecord& arena) {
  std::vector<std::string> names = list_all_blobs(arena);
  names.resize(names.size() - arena.missing_blob_count());
  return names;
}

bool is_obsolete_blob(std::string_view name, const pb::ArenaRecord& arena) {
  const ArenaId arena_id{arena.arena_id()};
  // The scene's name has no tick.
  Tick tick{1};
  std::from_chars(name.data() + name.rfind('.') + 1, name.data() + name.size(), tick.value);
  if (name == get_start_name(arena_id, tick)) {
    return tick < Tick{arena.first_tick()} &&
           !std::ranges::binary_search(get_start_ticks(arena), tick);
  }
  if (name == get_segment_name(arena_id, tick)) {
    return tick < Tick{arena.tail().first_tick()} &&
           std::ranges::count(arena.segment_first_ticks(), tick.value) == 0;
  }
  bool has_later_checkpoint = false;
  for (const auto* checkpoints : {&arena.kept_checkpoints(), &arena.checkpoints()}) {
    for (const pb::CheckpointRecord& checkpoint : *checkpoints) {
      if (checkpoint.tick() == tick.value) {
        return false;
      }
      has_later_checkpoint |= checkpoint.tick() > tick.value;
    }
  }
  return has_later_checkpoint;
}

std::string get_next_blob_name(const pb::ArenaRecord& arena) {
  if (arena.missing_blob_count() == 0) {
    return {};
  }
  if (arena.missing_participant_count() != 0) {
    return get_participants_name({arena.arena_id()}, arena.missing_participant_count());
  }
  return *(list_all_blobs(arena).end() - arena.missing_blob_count());
}

void record_uploaded_blob(pb::ArenaRecord& arena, const pb::UploadBlobRequest& upload) {
  if (upload.next_segment_first_tick() != 0) {
    arena.add_segment_first_ticks(upload.next_segment_first_tick());
  } else {
    arena.set_missing_blob_count(arena.missing_blob_count() - 1);
  }
  arena.set_command_count(arena.command_count() + upload.command_count());
  arena.set_uploaded_state_hash(upload.state_hash());
  arena.mutable_engine_upgrades()->MergeFrom(upload.engine_upgrades());
  if (upload.engine_version() != 0) {
    arena.mutable_properties()->set_engine_version(upload.engine_version());
  }
  if (upload.checkpoint_tick() != 0) {
    arena.add_kept_checkpoints()->set_tick(upload.checkpoint_tick());
  }
}

Bytes serialize_arena_record(const pb::ArenaRecord& arena, uint32_t format_version) {
  pb::ArenaRecord header;
  header.set_format_version(format_version);
  Bytes content = header.SerializeAsString();
  arena.AppendToString(&content);
  return content;
}

Result<pb::ArenaRecord> parse_arena_record(ByteView content) {
  pb::ArenaRecord arena;
  if (!arena.ParseFromArray(content.data(), static_cast<int>(content.size()))) {
    return make_error(ErrorCode::kCorruptData, "arena record of {} bytes does not parse",
                      content.size());
  }
  if (!is_supported_partition_format(arena.format_version())) {
    return make_error(ErrorCode::kUnsupportedVersion,
                      "arena record has format_version={}, expected 1 to {}",
                      arena.format_version(), kPartitionFormatVersion);
  }
  arena.clear_format_version();
  return arena;
}

}  // namespace tickarena
