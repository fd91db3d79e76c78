#include "history/experiment/restore_validation.hpp"

#include <algorithm>

#include "base/compression.hpp"
#include "base/limits.hpp"
#include "history/records/arena_blobs.hpp"
#include "history/records/history_chunk.hpp"
#include "history/records/program_records.hpp"
#include "history/records/session_records.hpp"

namespace tickarena {
namespace {

/// Returns true if the ticks of `elements` increase strictly from above `tick` to `tick_max`.
template <typename Elements, typename GetTick>
bool is_ascending(const Elements& elements, GetTick get_tick, uint64_t& tick, uint64_t tick_max) {
  return std::all_of(elements.begin(), elements.end(), [&](const auto& element) {
    const uint64_t previous_tick = std::exchange(tick, std::invoke(get_tick, element));
    return previous_tick < tick && tick <= tick_max;
  });
}

bool has_consistent_ticks(const pb::ArenaRecord& arena) {
  const uint64_t verified_tick = get_verified_tick(arena).value;
  uint64_t segment_tick = 0;
  uint64_t checkpoint_tick = 0;
  uint64_t scheduled_tick = get_committed_tick(arena).value;
  const auto& segments = arena.segment_first_ticks();
  return arena.first_tick() != 0 && arena.first_tick() <= verified_tick + 1 &&
         (segments.empty() ? arena.tail().first_tick() : segments[0]) <= arena.first_tick() &&
         is_ascending(segments, std::identity(), segment_tick, arena.tail().first_tick() - 1) &&
         is_ascending(arena.kept_checkpoints(), &pb::CheckpointRecord::tick, checkpoint_tick,
                      verified_tick) &&
         (arena.checkpoints().empty() || arena.checkpoints(0).tick() >= arena.first_tick()) &&
         is_ascending(arena.checkpoints(), &pb::CheckpointRecord::tick, checkpoint_tick,
                      get_committed_tick(arena).value) &&
         is_ascending(arena.scheduled_ticks(), &pb::LoggedTick::tick, scheduled_tick, INT64_MAX) &&
         std::all_of(arena.experiments().begin(), arena.experiments().end(),
                     [&](const auto& range) {
                       return range.first_tick() != 0 && range.first_tick() <= range.last_tick() &&
                              range.last_tick() <= verified_tick;
                     });
}

/// A backup has no sessions; see discard_sessions().
Result<void> validate_participants(const pb::ArenaRecord& arena) {
  for (const pb::ParticipantRecord& participant : arena.participants()) {
    if (!participant.sessions().empty()) {
      return make_error(ErrorCode::kMalformed, "the record of arena_id={} has sessions",
                        arena.arena_id());
    }
  }
  return {};
}

/// Bounds the size of the whole record, which no request's size limit does.
Result<void> validate_uploaded_participants(const pb::ArenaRecord& part) {
  constexpr size_t kParticipantBytesMax = 512;
  for (const pb::ParticipantRecord& participant : part.participants()) {
    if (participant.ByteSizeLong() > kParticipantBytesMax) {
      return make_error(ErrorCode::kTooLarge, "a participant exceeds {} bytes",
                        kParticipantBytesMax);
    }
  }
  return validate_participants(part);
}

}  // namespace

Result<pb::ArenaRecord> parse_restored_record(ByteView content, uint32_t format_version_max) {
  if (pb::ArenaRecord stored;
      stored.ParseFromArray(content.data(), static_cast<int>(content.size())) &&
      stored.format_version() > format_version_max) {
    return make_error(
        ErrorCode::kUnsupportedVersion,
        "the record has format_version={}, and the cluster has {}; upgrade all nodes, "
        "and run `tickarena finalize-upgrade`",
        stored.format_version(), format_version_max);
  }
  Result<pb::ArenaRecord> arena = parse_arena_record(content);
  TICKARENA_RETURN_IF_ERROR(arena);
  TICKARENA_RETURN_IF_ERROR(validate_chunk(arena->tail()));
  if (!has_consistent_ticks(*arena) || arena->arena_id() > limits::kArenaIdMax ||
      arena->missing_participant_count() > kParticipantCountMax ||
      !is_valid_program_store(arena->programs()) || arena->properties().idempotency_key().empty()) {
    return make_error(ErrorCode::kMalformed, "the record of arena_id={} is inconsistent",
                      arena->arena_id());
  }
  TICKARENA_RETURN_IF_ERROR(validate_participants(*arena));
  return arena;
}

Result<void> validate_restored_blob(std::string_view name, ByteView frame) {
  const Result<Bytes> content = decompress_blob(frame);
  TICKARENA_RETURN_IF_ERROR(content);
  if (name.find(".participants.") != std::string_view::npos) {
    return parse_arena_record(*content).and_then(validate_uploaded_participants);
  }
  if (name.find(".history.") == std::string_view::npos) {
    return {};
  }
  return parse_segment(*content).and_then(validate_chunk);
}

}  // namespace tickarena
