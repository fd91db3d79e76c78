#pragma once

#include <deque>
#include <memory>
#include <vector>

#include "io/environment.hpp"
#include "simulator/leader_links.hpp"

namespace tickarena {

class Replica;

enum class JobClass : uint8_t {
  /// Viewers wait for it.
  kLive,
  /// Loading and catching up.
  kBackground,
  /// May crash the process, so it runs alone among trials and between two TrialNotice messages.
  kTrial,
};

struct JobPlan {
  JobClass job_class = JobClass::kLive;
  Duration estimated_cost{};
};

/// Runs the jobs of replicas on the task queues, at most one per replica at a time.
///
/// A job's deadline is its submission time plus its estimated cost, so light work passes heavy work
/// that became ready with it, and nothing starves. Light live jobs share a task.
class JobScheduler {
 public:
  JobScheduler(Environment& environment, LeaderLinks& leaders)
      : environment_(environment), leaders_(leaders) {}

  /// Makes the next dispatch_jobs() ask `replica` for a job. It must not have one running or be
  /// waiting already.
  void add_runnable_replica(std::shared_ptr<Replica> replica) {
    runnable_replicas_.push_back(std::move(replica));
  }
  void dispatch_jobs();

  /// Returns false while enough background jobs wait, so that no further input should be fetched.
  [[nodiscard]] bool has_background_capacity() const;

 private:
  using Batch = std::vector<std::shared_ptr<Replica>>;

  void submit_batch(TaskQueue queue, Duration estimated_cost, Batch batch);
  void start_next_trial();

  Environment& environment_;
  LeaderLinks& leaders_;
  Batch runnable_replicas_;
  size_t background_job_count_ = 0;
  /// The first one is running.
  std::deque<std::shared_ptr<Replica>> trial_queue_;
};

}  // namespace tickarena
