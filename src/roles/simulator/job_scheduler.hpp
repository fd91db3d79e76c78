#pragma once

#include <deque>
#include <memory>
#include <vector>

#include "base/environment.hpp"
#include "cluster/congestion_meter.hpp"
#include "roles/simulator/leader_links.hpp"
#include "roles/simulator/tick_task.hpp"

namespace tickarena {

enum class JobClass : uint8_t {
  /// Viewers wait for it.
  kLive,
  /// Loading and catching up.
  kBackground,
  /// Catching up at the priority of heavy live jobs; see JobScheduler::acquire_priority_boost().
  kBoosted,
  /// May crash the process, so one runs at a time, between two IsolatedRunNotice messages.
  kIsolated,
};

struct JobPlan {
  JobClass job_class = JobClass::kLive;
  Duration estimated_cost{};
};

/// Runs the jobs of replicas on the task queues, at most one per replica at a time.
///
/// Light live jobs share tasks on TaskQueue::kLive, where nothing else runs. Any other job has a
/// task of its own, whose deadline is its submission time plus its estimated cost, so that lighter
/// work passes heavier work that became ready with it, and nothing starves.
class JobScheduler {
 public:
  JobScheduler(Environment& environment, LeaderLinks& leaders)
      : environment_(environment), leaders_(leaders) {}

  /// Makes the next dispatch_jobs() call Replica::start_job(). The replica must not have a job
  /// running or be waiting already.
  void add_runnable_replica(std::shared_ptr<Replica> replica) {
    runnable_replicas_.push_back(std::move(replica));
  }
  void dispatch_jobs();

  // For Replica::start_job().
  /// Returns true if `replica` may submit JobClass::kBoosted jobs. One replica at a time has that
  /// right, until it is live or its lease has expired and another one asks.
  [[nodiscard]] bool acquire_priority_boost(const std::shared_ptr<Replica>& replica);
  /// Ends with Replica::finish_ticks().
  void submit_ticks(JobPlan plan, TickJob job, std::span<const TickInput> inputs);
  /// Runs `work` on another thread, and then `completion`.
  void submit_job(JobPlan plan, const Replica& replica, Task work, Task completion);

  /// Returns false while enough background jobs wait, so that no further input should be fetched.
  [[nodiscard]] bool has_background_capacity() const;
  /// Returns true if a task of light jobs has yet to complete.
  [[nodiscard]] bool has_running_batch() const { return running_batch_count_ > 0; }
  /// Of the live jobs. Call it once per load report.
  [[nodiscard]] Duration measure_congestion(Instant now) {
    return congestion_.measure_congestion(now);
  }

 private:
  struct IsolatedJob {
    ReplicaKey key;
    Task work;
    Task completion;
  };

  void submit_batch();
  void finish_task(const TickTask& task, JobClass job_class, Instant submitted_at);
  void start_isolated_job();

  Environment& environment_;
  LeaderLinks& leaders_;
  std::vector<std::shared_ptr<Replica>> runnable_replicas_;
  /// The light jobs that dispatch_jobs() has collected, or null.
  std::shared_ptr<TickTask> batch_;
  Duration batch_cost_{};
  Duration batch_cost_target_{};
  /// Completed batches, kept for their capacity.
  std::vector<std::shared_ptr<TickTask>> spare_batches_;
  size_t running_batch_count_ = 0;
  size_t background_job_count_ = 0;
  CongestionMeter congestion_;
  std::weak_ptr<Replica> boosted_replica_;
  Instant boost_expiry_time_{};
  /// The first one is running.
  std::deque<IsolatedJob> isolated_jobs_;
};

}  // namespace tickarena
