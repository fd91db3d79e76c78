#include "roles/sequencer/state/lost_blobs.hpp"

#include <algorithm>
#include <charconv>

#include "history/records/history_chunk.hpp"

namespace tickarena {
namespace {

/// Returns the ticks that cannot be read or replayed without the segment or start blob `name`.
std::pair<uint64_t, uint64_t> get_dependent_ticks(const pb::ArenaRecord& arena,
                                                  std::string_view name) {
  uint64_t first_tick = 1;
  std::from_chars(name.begin() + name.rfind('.') + 1, name.end(), first_tick);
  if (name == get_segment_name({arena.arena_id()}, {first_tick})) {
    const auto& first_ticks = arena.segment_first_ticks();
    const auto next = std::upper_bound(first_ticks.begin(), first_ticks.end(), first_tick);
    return {first_tick, (next == first_ticks.end() ? arena.tail().first_tick() : *next) - 1};
  }
  for (const auto* checkpoints : {&arena.kept_checkpoints(), &arena.checkpoints()}) {
    for (const pb::CheckpointRecord& checkpoint : *checkpoints) {
      if (checkpoint.tick() >= first_tick) {
        return {first_tick, checkpoint.tick()};
      }
    }
  }
  return {first_tick, std::max(first_tick, get_committed_tick(arena).value)};
}

/// Returns the tick of the newest checkpoint from which a replica can begin, or else of the start.
Tick find_usable_checkpoint_tick(const pb::ArenaRecord& arena, const PartitionBlobs& blobs) {
  Tick tick;
  const auto add_checkpoint = [&](const pb::CheckpointRecord& checkpoint) {
    if (checkpoint.tick() >= arena.first_tick() &&
        !blobs.is_lost_in_store(get_checkpoint_name({arena.arena_id()}, {checkpoint.tick()}))) {
      tick = {checkpoint.tick()};
    }
  };
  if (!arena.kept_checkpoints().empty()) {
    add_checkpoint(*arena.kept_checkpoints().rbegin());
  }
  std::ranges::for_each(arena.checkpoints(), add_checkpoint);
  return std::max(tick, Tick{arena.first_tick() - 1});
}

Error add_lost_ticks(const Error& error, ArenaId arena_id, std::pair<uint64_t, uint64_t> ticks) {
  return {error.code, fmt::format("arena_id={} has lost ticks {} to {}: {}", arena_id, ticks.first,
                                  ticks.second, error.message)};
}

}  // namespace

LostBlobs describe_lost_blobs(const PartitionState& state, const PartitionBlobs& blobs,
                              std::optional<ArenaId> arena_id) {
  const std::set<std::string>& names = blobs.get_lost_names();
  const std::string prefix = arena_id ? fmt::format("{}.", *arena_id) : "";
  LostBlobs report;
  for (auto name = names.lower_bound(prefix); name != names.end() && name->starts_with(prefix) &&
                                              report.size() < kReportedLostBlobCountMax;
       ++name) {
    const ArenaId owner_id = get_blob_arena_id(*name);
    pb::LostBlob& blob = *report.Add();
    blob.set_arena_id(owner_id.value);
    blob.set_name(*name);
    if (const pb::ArenaRecord* arena = state.find_arena(owner_id)) {
      const auto [first_tick, last_tick] = get_dependent_ticks(*arena, *name);
      blob.set_arena_name(arena->properties().name());
      blob.set_first_tick(first_tick);
      blob.set_last_tick(last_tick);
    } else if (const auto archived = state.get_catalog().find_arena(owner_id)) {
      // The leader loads a damaged arena, so it stays archived only if its record is lost.
      blob.set_arena_name(archived->description().name());
      blob.set_first_tick(archived->description().first_tick());
      blob.set_last_tick(archived->description().committed_tick());
    }
  }
  return report;
}

Result<void> check_can_wake(const PartitionState& state, const PartitionBlobs& blobs,
                            ArenaId arena_id) {
  const pb::ArenaRecord* arena = state.find_arena(arena_id);
  if (arena == nullptr || arena->is_awake() || blobs.get_lost_names().empty()) {
    return {};
  }
  const Tick checkpoint_tick = find_usable_checkpoint_tick(*arena, blobs);
  const std::string start_name = get_start_name(arena_id, {arena->first_tick()});
  for (const pb::LostBlob& blob : describe_lost_blobs(state, blobs, arena_id)) {
    const bool is_segment = blob.name() == get_segment_name(arena_id, {blob.first_tick()});
    if ((is_segment || blob.name() == start_name) && blob.last_tick() > checkpoint_tick.value) {
      return tl::unexpected(add_lost_ticks(make_lost_blob_error(blob.name()).value(), arena_id,
                                           {blob.first_tick(), blob.last_tick()}));
    }
  }
  return {};
}

PartitionBlobs::Callback explain_loss(const pb::ArenaRecord& arena, std::string_view name,
                                      PartitionBlobs::Callback on_read) {
  return [arena_id = ArenaId{arena.arena_id()}, ticks = get_dependent_ticks(arena, name),
          on_read = std::move(on_read)](Result<void> result) {
    if (!result && result.error().code == ErrorCode::kCorruptData) {
      result.error() = add_lost_ticks(result.error(), arena_id, ticks);
    }
    on_read(std::move(result));
  };
}

}  // namespace tickarena
