#include "history/backup/record_comparison.hpp"

#include <algorithm>
#include <optional>
#include <utility>

#include "base/compression.hpp"
#include "history/backup/record_order.hpp"
#include "history/records/arena_blobs.hpp"
#include "history/records/copy_lineages.hpp"
#include "history/records/history_chunk.hpp"

namespace tickarena {
namespace {

bool is_absence(const Error& error) {
  return error.code == ErrorCode::kNotFound || error.code == ErrorCode::kCorruptData;
}

Result<Bytes> download_data(ApiClient& client, const pb::ArenaDescription& arena,
                            const std::string& name) {
  return send_with_retries(client, "GET",
                           make_data_target({arena.arena_id()}, name, arena.log_generation(), {}));
}

Result<pb::ArenaRecord> download_record(ApiClient& client, const pb::ArenaDescription& arena) {
  return download_data(client, arena, "").and_then(parse_arena_record);
}

/// Compares the ticks of a backup, in ascending order, with those of the cluster's arena. Ticks
/// that the cluster has trimmed or lost are not compared.
class TickComparison {
 public:
  /// `current` is the record of `arena`.
  TickComparison(ApiClient& client, const pb::ArenaDescription& arena,
                 const pb::ArenaRecord& current)
      : client_(client), arena_(arena), current_(current) {}

  /// A later state keeps the first tick of each chunk.
  Result<bool> continues_chunk(const pb::HistoryChunk& stored) {
    if (current_.tail().first_tick() != stored.first_tick() &&
        !std::ranges::binary_search(current_.segment_first_ticks(), stored.first_tick())) {
      return stored.first_tick() < current_.first_tick();
    }
    TICKARENA_RETURN_IF_ERROR(load_chunk(stored.first_tick()));
    if (chunk_ && std::ranges::mismatch(stored.state_hashes(), chunk_->state_hashes()).in1 !=
                      stored.state_hashes().end()) {
      return false;
    }
    if (chunk_ && chunk_->encoded_ticks().starts_with(stored.encoded_ticks())) {
      return true;
    }
    // The unverified ticks of a tail may have moved to the next chunk.
    return validate_chunk(stored).and_then([&] { return has_ticks(decode_ticks(stored)); });
  }

  /// True if the commands of `stored` are committed or scheduled for the same ticks.
  Result<bool> has_ticks(const google::protobuf::RepeatedPtrField<pb::LoggedTick>& stored) {
    for (const pb::LoggedTick& tick : stored) {
      const bool is_committed = tick.tick() <= get_committed_tick(current_).value;
      if (is_committed) {
        TICKARENA_RETURN_IF_ERROR(load_chunk(tick.tick()));
        if (!chunk_ || tick.tick() > get_last_tick(*chunk_).value) {
          continue;
        }
        if (ticks_.empty()) {
          TICKARENA_RETURN_IF_ERROR(validate_chunk(*chunk_));
          ticks_ = decode_ticks(*chunk_);
        }
      }
      const auto& ticks = is_committed ? ticks_ : current_.scheduled_ticks();
      const auto same = std::ranges::find(ticks, tick.tick(), &pb::LoggedTick::tick);
      if (!has_commands(tick, same != ticks.end() ? *same : pb::LoggedTick())) {
        return false;
      }
    }
    return true;
  }

 private:
  /// Sets `chunk_` to the last one that begins at or before `tick`, if that is readable.
  Result<void> load_chunk(uint64_t tick) {
    const auto& first_ticks = current_.segment_first_ticks();
    const auto next = std::ranges::upper_bound(first_ticks, tick);
    const bool is_in_tail = tick >= current_.tail().first_tick();
    const uint64_t segment_tick = next == first_ticks.begin() ? 0 : *(next - 1);
    const uint64_t first_tick = is_in_tail ? current_.tail().first_tick() : segment_tick;
    if (std::exchange(chunk_first_tick_, first_tick) == first_tick) {
      return {};
    }
    chunk_.reset();
    ticks_.Clear();
    if (is_in_tail) {
      chunk_ = current_.tail();
    } else if (first_tick != 0) {
      Result<pb::HistoryChunk> segment =
          download_data(client_, arena_, get_segment_name({arena_.arena_id()}, {first_tick}))
              .and_then(decompress_blob)
              .and_then(parse_segment);
      if (segment) {
        chunk_ = std::move(*segment);
      } else if (!is_absence(segment.error())) {
        return tl::unexpected(segment.error());
      }
    }
    return {};
  }

  ApiClient& client_;
  const pb::ArenaDescription& arena_;
  const pb::ArenaRecord& current_;
  uint64_t chunk_first_tick_ = 0;
  std::optional<pb::HistoryChunk> chunk_;
  /// Those of `chunk_` that have commands, once they are needed.
  google::protobuf::RepeatedPtrField<pb::LoggedTick> ticks_;
};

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
  TickComparison comparison(client, arena, *current);
  for (const uint64_t first_tick : stored.segment_first_ticks()) {
    const Result<pb::HistoryChunk> segment =
        directory.read_blob(entry, get_segment_name({stored.arena_id()}, {first_tick}))
            .and_then(decompress_blob)
            .and_then(parse_segment);
    if (Result<bool> is_continued = segment ? comparison.continues_chunk(*segment) : true;
        !is_continued.value_or(false)) {
      return is_continued;
    }
  }
  return comparison.continues_chunk(stored.tail()).and_then([&](bool is_continued) {
    return is_continued ? comparison.has_ticks(stored.scheduled_ticks()) : false;
  });
}

Result<void> check_names_and_settings(ApiClient& client, const pb::ArenaRecord& stored,
                                      const pb::ArenaDescription& arena) {
  const Result<pb::ArenaRecord> current = download_record(client, arena);
  if (!current && is_absence(current.error())) {
    return {};
  }
  TICKARENA_RETURN_IF_ERROR(current);
  if (const std::optional<std::string> field = find_differing_setting(stored, *current)) {
    return make_error(ErrorCode::kConflict,
                      "the cluster keeps its copy of arena_id={}, whose {} differs from this "
                      "backup's and may be from an older backup; for this backup's value, restore "
                      "into an empty cluster",
                      arena.arena_id(), *field);
  }
  if (const std::optional<std::string> version = find_dropped_version(stored, *current);
      version && !has_passed_through(*current, stored)) {
    return make_error(ErrorCode::kConflict,
                      "the cluster keeps its copy of arena_id={}, which has later versions instead "
                      "of this backup's {} and may never have had it; for that version, restore "
                      "into an empty cluster",
                      arena.arena_id(), *version);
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
