#pragma once

#include "roles/gateway/api/arena_creator.hpp"
#include "roles/gateway/jobs/experiment_jobs.hpp"

namespace tickarena {

/// Serves experiments, histories, files and forks.
class ExperimentEndpoints {
 public:
  ExperimentEndpoints(Environment& environment, ArenaRequester& requester, ArenaCreator& creator,
                      ExperimentJobs& jobs)
      : environment_(environment), requester_(requester), creator_(creator), jobs_(jobs) {}

  Result<void> save_experiment(const CallPointer& call);
  Result<void> list_experiments(const CallPointer& call);
  Result<void> inspect_experiment(const CallPointer& call);
  Result<void> delete_experiment(const CallPointer& call);
  Result<void> import_experiment(const CallPointer& call);
  /// These serve an arena or, if the path names one, an experiment.
  Result<void> export_history(const CallPointer& call);
  Result<void> export_file(const CallPointer& call);
  Result<void> fork_arena(const CallPointer& call);

 private:
  /// Responds with the error, or calls `on_found`, after reading the experiment that the path
  /// names.
  void find_experiment(const CallPointer& call,
                       std::function<void(const pb::Experiment&)> on_found);
  /// As find_experiment(), with the range of the experiment that the path names, or of the arena.
  void find_range(const CallPointer& call,
                  std::function<void(const pb::ExperimentHeader&)> on_found);

  Environment& environment_;
  ArenaRequester& requester_;
  ArenaCreator& creator_;
  ExperimentJobs& jobs_;
};

}  // namespace tickarena
