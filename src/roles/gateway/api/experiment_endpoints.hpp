#pragma once

#include "roles/gateway/api/api_requests.hpp"
#include "roles/gateway/api/arena_creator.hpp"
#include "roles/gateway/jobs/export_jobs.hpp"
#include "roles/gateway/jobs/replay_jobs.hpp"
#include "roles/gateway/jobs/verification_waiter.hpp"

namespace tickarena {

/// Serves experiments, histories, files and forks.
class ExperimentEndpoints {
 public:
  ExperimentEndpoints(Environment& environment, ArenaRequester& requester,
                      DirectoryClient& directory, ArenaCreator& creator, ReplayJobs& replays,
                      VerificationWaiter& verification_waiter)
      : environment_(environment),
        requester_(requester),
        directory_(directory),
        creator_(creator),
        replays_(replays),
        verification_waiter_(verification_waiter) {}

  Result<void> save_experiment(const CallPointer& call);
  Result<void> list_experiments(const CallPointer& call);
  Result<void> inspect_experiment(const CallPointer& call);
  Result<void> delete_experiment(const CallPointer& call);
  /// These serve an arena or, if the path names one, an experiment.
  Result<void> export_history(const CallPointer& call);
  Result<void> export_file(const CallPointer& call);
  Result<void> fork_arena(const CallPointer& call);

 private:
  /// A client sees a tick before the log has its hash. Responds with the error, or calls `on_ready`
  /// once the call's arena has verified `tick`, or will not do so soon.
  void wait_for_verification(const CallPointer& call, Tick tick, Task on_ready);
  /// Responds with the experiment that `requested` repeats, or else calls `on_new`.
  void check_repeated_save(const CallPointer& call, const pb::Experiment& requested,
                           const Task& on_new);
  void submit_experiment(const CallPointer& call, bool has_explicit_end);
  void send_file(const CallPointer& call);
  /// Responds with the fork that the call repeats, or with an error, or else calls `on_new`.
  void check_repeated_fork(const CallPointer& call, const Task& on_new);
  void submit_fork(const CallPointer& call, const pb::ExperimentHeader& header);
  void create_fork(const CallPointer& call, const api::ForkRequest& request);
  void estimate_and_submit_fork(const CallPointer& call, pb::CreateArenaRequest request);
  /// Responds with the error, or calls `on_found`, after reading the experiment that the path
  /// names.
  void find_experiment(const CallPointer& call,
                       std::function<void(const pb::Experiment&)> on_found);
  /// As find_experiment(), with the range of the experiment that the path names, or of the arena.
  void find_range(const CallPointer& call,
                  std::function<void(const pb::ExperimentHeader&)> on_found);

  Environment& environment_;
  ArenaRequester& requester_;
  DirectoryClient& directory_;
  ArenaCreator& creator_;
  ReplayJobs& replays_;
  VerificationWaiter& verification_waiter_;
  ExportJobs exports_{environment_, requester_};
};

}  // namespace tickarena
