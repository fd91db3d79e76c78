#include "roles/simulator/job_scheduler.hpp"

#include <algorithm>
#include <utility>

#include "base/coverage.hpp"
#include "roles/simulator/replica.hpp"

namespace tickarena {
namespace {

/// A job of this cost has a task of its own.
constexpr Duration kHeavyJobCost = 400us;
/// A batch costs a thread wake-up and a completion, so it should be much longer than those; its
/// first frame waits for its last, so it should be much shorter than a tick. Its size grows with
/// the number of replicas that became runnable together.
constexpr Duration kBatchCostMin = 400us;
constexpr Duration kBatchCostMax = 900us;
constexpr Duration kBatchCostPerReplica = 5us;
/// Further completed batches are freed.
constexpr size_t kSpareBatchCountMax = 64;
constexpr size_t kBackgroundJobCountMax = 32;
constexpr Duration kBoostLeaseDuration = 30s;

}  // namespace

bool JobScheduler::has_background_capacity() const {
  return background_job_count_ < kBackgroundJobCountMax;
}

void JobScheduler::dispatch_jobs() {
  batch_cost_target_ = std::clamp<Duration>(std::ssize(runnable_replicas_) * kBatchCostPerReplica,
                                            kBatchCostMin, kBatchCostMax);
  for (const std::shared_ptr<Replica>& replica : runnable_replicas_) {
    replica->start_job();
  }
  runnable_replicas_.clear();
  if (batch_) {
    submit_batch();
  }
}

bool JobScheduler::acquire_priority_boost(const std::shared_ptr<Replica>& replica) {
  const std::shared_ptr<Replica> holder = boosted_replica_.lock();
  if (holder == replica) {
    return true;
  }
  const Instant now = environment_.get_time();
  if (holder && !holder->is_live() && !holder->is_stopped() && now < boost_expiry_time_) {
    return false;
  }
  boosted_replica_ = replica;
  boost_expiry_time_ = now + kBoostLeaseDuration;
  return true;
}

void JobScheduler::submit_ticks(JobPlan plan, TickJob job, std::span<const TickInput> inputs) {
  if (plan.job_class != JobClass::kLive || plan.estimated_cost >= kHeavyJobCost) {
    const Replica& replica = *job.replica;
    const auto task = std::make_shared<TickTask>();
    task->add_job(std::move(job), inputs);
    submit_job(
        plan, replica, [this, task] { task->run(environment_); },
        [this, task, plan, submitted_at = environment_.get_time()] {
          finish_task(*task, plan.job_class, submitted_at);
        });
    return;
  }
  if (!batch_ && spare_batches_.empty()) {
    batch_ = std::make_shared<TickTask>();
  } else if (!batch_) {
    batch_ = std::move(spare_batches_.back());
    spare_batches_.pop_back();
  }
  batch_->add_job(std::move(job), inputs);
  batch_cost_ += plan.estimated_cost;
  if (batch_cost_ >= batch_cost_target_) {
    submit_batch();
  }
}

void JobScheduler::submit_batch() {
  const std::shared_ptr<TickTask> batch = std::exchange(batch_, nullptr);
  batch_cost_ = {};
  ++running_batch_count_;
  const Instant submitted_at = environment_.get_time();
  environment_.run_task(
      TaskQueue::kLive, submitted_at, [this, batch] { batch->run(environment_); },
      [this, batch, submitted_at] {
        --running_batch_count_;
        finish_task(*batch, JobClass::kLive, submitted_at);
        batch->clear();
        if (spare_batches_.size() < kSpareBatchCountMax) {
          spare_batches_.push_back(batch);
        }
      });
}

void JobScheduler::finish_task(const TickTask& task, JobClass job_class, Instant submitted_at) {
  const Instant now = environment_.get_time();
  task.prefetch_outputs();
  const std::span<const TickJob> jobs = task.get_jobs();
  visit_with_prefetch(
      jobs.size(), [&](size_t index, PrefetchStage stage) { jobs[index].replica->prefetch(stage); },
      [&](size_t index) {
        const TickJob& job = jobs[index];
        if (job_class == JobClass::kLive) {
          congestion_.add_job(now - submitted_at, job.duration, job.tick_count);
        }
        job.replica->finish_ticks(task, job, now);
      });
}

void JobScheduler::submit_job(JobPlan plan, const Replica& replica, Task work, Task completion) {
  const Instant deadline = environment_.get_time() + plan.estimated_cost;
  if (plan.job_class == JobClass::kLive) {
    environment_.run_task(TaskQueue::kHeavy, deadline, std::move(work), std::move(completion));
  } else if (plan.job_class == JobClass::kBoosted) {
    // The live jobs of this tick period go first.
    environment_.run_task(TaskQueue::kHeavy, deadline + kTickPeriod, std::move(work),
                          std::move(completion));
  } else if (plan.job_class == JobClass::kBackground) {
    ++background_job_count_;
    environment_.run_task(TaskQueue::kBackground, deadline, std::move(work),
                          [this, completion = std::move(completion)] {
                            --background_job_count_;
                            completion();
                          });
  } else {
    isolated_jobs_.push_back({replica.get_key(), std::move(work), std::move(completion)});
    if (isolated_jobs_.size() == 1) {
      start_isolated_job();
    }
  }
}

void JobScheduler::start_isolated_job() {
  record_coverage("simulator.isolated_run");
  IsolatedJob& job = isolated_jobs_.front();
  leaders_.send_isolated_run_notice(job.key, false);
  environment_.run_task(TaskQueue::kHeavy, environment_.get_time(), std::move(job.work), [this] {
    const IsolatedJob& finished = isolated_jobs_.front();
    leaders_.send_isolated_run_notice(finished.key, true);
    finished.completion();
    isolated_jobs_.pop_front();
    if (!isolated_jobs_.empty()) {
      start_isolated_job();
    }
  });
}

}  // namespace tickarena
