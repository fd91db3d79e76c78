#include "history/records/experiment_records.hpp"

#include <algorithm>

#include "history/records/arena_blobs.hpp"
#include "history/records/history_chunk.hpp"

namespace tickarena {
namespace {

Result<pb::Experiment> save_experiment(pb::ArenaRecord& arena, const pb::Experiment& experiment) {
  const auto existing =
      std::find_if(arena.experiments().begin(), arena.experiments().end(),
                   [&](const pb::Experiment& other) { return other.name() == experiment.name(); });
  if (existing != arena.experiments().end()) {
    if (existing->first_tick() == experiment.first_tick() &&
        existing->last_tick() == experiment.last_tick()) {
      return *existing;
    }
    return make_error(ErrorCode::kConflict,
                      "experiment_id={} has the same name, with first_tick={} and last_tick={}",
                      existing->experiment_id(), existing->first_tick(), existing->last_tick());
  }
  if (experiment.first_tick() < arena.first_tick() ||
      experiment.first_tick() > experiment.last_tick() ||
      Tick{experiment.last_tick()} > get_verified_tick(arena)) {
    return make_error(
        ErrorCode::kInvalidArgument,
        "first_tick={} and last_tick={} are not a range within {} to verified_tick={}",
        experiment.first_tick(), experiment.last_tick(), arena.first_tick(),
        get_verified_tick(arena));
  }
  if (arena.experiments_size() >= kExperimentCountMax) {
    return make_error(ErrorCode::kLimitExceeded, "arena_id={} has the maximum of {} experiments",
                      arena.arena_id(), kExperimentCountMax);
  }
  arena.set_last_experiment_id(arena.last_experiment_id() + 1);
  pb::Experiment& saved = *arena.add_experiments() = experiment;
  saved.set_experiment_id(arena.last_experiment_id());
  return saved;
}

Result<pb::Experiment> delete_experiment(pb::ArenaRecord& arena, uint64_t experiment_id) {
  auto& experiments = *arena.mutable_experiments();
  const auto position = std::find_if(
      experiments.begin(), experiments.end(),
      [&](const pb::Experiment& other) { return other.experiment_id() == experiment_id; });
  if (position == experiments.end()) {
    return make_error(ErrorCode::kNotFound, "arena_id={} has no experiment_id={}", arena.arena_id(),
                      experiment_id);
  }
  pb::Experiment deleted = std::move(*position);
  experiments.erase(position);
  return deleted;
}

}  // namespace

Result<pb::Experiment> change_experiments(pb::ArenaRecord& arena, const pb::ControlRecord& record) {
  if (record.has_saved_experiment()) {
    return save_experiment(arena, record.saved_experiment().experiment());
  }
  Result<pb::Experiment> experiment = delete_experiment(arena, record.deleted_experiment_id());
  if (experiment) {
    retire_start_tick(arena, {experiment->first_tick()});
  }
  return experiment;
}

const pb::Experiment* find_experiment(const pb::ArenaRecord& arena, uint64_t experiment_id) {
  for (const pb::Experiment& experiment : arena.experiments()) {
    if (experiment.experiment_id() == experiment_id) {
      return &experiment;
    }
  }
  return nullptr;
}

void drop_unused_segments(pb::ArenaRecord& arena) {
  auto& first_ticks = *arena.mutable_segment_first_ticks();
  int kept_count = 0;
  for (int index = 0; index < first_ticks.size(); ++index) {
    const uint64_t first_tick = first_ticks[index];
    // An upper bound if the next segment was dropped earlier.
    const uint64_t end_tick =
        index + 1 < first_ticks.size() ? first_ticks[index + 1] : arena.tail().first_tick();
    const auto overlaps = [&](const pb::Experiment& experiment) {
      return experiment.first_tick() < end_tick && experiment.last_tick() >= first_tick;
    };
    if (end_tick > arena.first_tick() ||
        std::any_of(arena.experiments().begin(), arena.experiments().end(), overlaps)) {
      first_ticks[kept_count++] = first_tick;
    }
  }
  first_ticks.Truncate(kept_count);
}

void drop_unused_checkpoints(pb::ArenaRecord& arena) {
  const auto is_unused = [&](const pb::CheckpointRecord& checkpoint) {
    return checkpoint.tick() < arena.first_tick() &&
           std::ranges::none_of(
               arena.experiments(),
               [&](const pb::Experiment& experiment) {
                 return experiment.first_tick() <= checkpoint.tick() &&
                        checkpoint.tick() < experiment.last_tick();
               });
  };
  auto& checkpoints = *arena.mutable_kept_checkpoints();
  checkpoints.erase(std::remove_if(checkpoints.begin(), checkpoints.end(), is_unused),
                    checkpoints.end());
}

}  // namespace tickarena
