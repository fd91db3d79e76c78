#include "sequencer/experiment_records.hpp"

#include <algorithm>

#include "sequencer/history_chunk.hpp"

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
  if (experiment.first_tick() == 0 || experiment.first_tick() > experiment.last_tick() ||
      Tick{experiment.last_tick()} > get_verified_tick(arena)) {
    return make_error(ErrorCode::kInvalidArgument,
                      "first_tick={} and last_tick={} are not a range within 1 to verified_tick={}",
                      experiment.first_tick(), experiment.last_tick(), get_verified_tick(arena));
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
  return record.has_saved_experiment() ? save_experiment(arena, record.saved_experiment())
                                       : delete_experiment(arena, record.deleted_experiment_id());
}

}  // namespace tickarena
