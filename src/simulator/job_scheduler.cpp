#include "simulator/job_scheduler.hpp"

#include <utility>

#include "base/coverage.hpp"
#include "simulator/replica.hpp"

namespace tickarena {
namespace {

/// A task costs a thread wake-up, a completion and a write to each router, so it should be much
/// longer than those; its first frame waits for its last, so it should be much shorter than a tick.
constexpr Duration kBatchCostTarget = 300us;
constexpr size_t kBackgroundJobCountMax = 32;

}  // namespace

bool JobScheduler::has_background_capacity() const {
  return background_job_count_ < kBackgroundJobCountMax;
}

void JobScheduler::dispatch_jobs() {
  Batch batch;
  Duration batch_cost{};
  for (std::shared_ptr<Replica>& replica : runnable_replicas_) {
    const std::optional<JobPlan> plan = replica->prepare_job();
    if (!plan) {
      continue;
    }
    if (plan->job_class == JobClass::kTrial) {
      trial_queue_.push_back(std::move(replica));
      if (trial_queue_.size() == 1) {
        start_next_trial();
      }
    } else if (plan->job_class == JobClass::kBackground) {
      submit_batch(TaskQueue::kBackground, plan->estimated_cost, {std::move(replica)});
    } else if (plan->estimated_cost >= kBatchCostTarget) {
      submit_batch(TaskQueue::kLive, plan->estimated_cost, {std::move(replica)});
    } else {
      batch.push_back(std::move(replica));
      batch_cost += plan->estimated_cost;
      if (batch_cost >= kBatchCostTarget) {
        submit_batch(TaskQueue::kLive, Duration::zero(), std::exchange(batch, {}));
        batch_cost = {};
      }
    }
  }
  runnable_replicas_.clear();
  if (!batch.empty()) {
    submit_batch(TaskQueue::kLive, Duration::zero(), std::move(batch));
  }
}

void JobScheduler::submit_batch(TaskQueue queue, Duration estimated_cost, Batch batch) {
  const size_t background_count = queue == TaskQueue::kBackground ? 1 : 0;
  background_job_count_ += background_count;
  const auto replicas = std::make_shared<const Batch>(std::move(batch));
  environment_.run_task(
      queue, environment_.get_time() + estimated_cost,
      [this, replicas] {
        for (const std::shared_ptr<Replica>& replica : *replicas) {
          replica->run_job(environment_);
        }
      },
      [this, replicas, background_count] {
        background_job_count_ -= background_count;
        for (const std::shared_ptr<Replica>& replica : *replicas) {
          replica->finish_job();
        }
      });
}

void JobScheduler::start_next_trial() {
  mark_branch("simulator.trial");
  const std::shared_ptr<Replica> replica = trial_queue_.front();
  leaders_.send_trial_notice(replica->get_arena_id(), replica->get_replica_id(), false);
  environment_.run_task(
      TaskQueue::kLive, environment_.get_time(),
      [this, replica] { replica->run_job(environment_); },
      [this, replica] {
        leaders_.send_trial_notice(replica->get_arena_id(), replica->get_replica_id(), true);
        replica->finish_job();
        trial_queue_.pop_front();
        if (!trial_queue_.empty()) {
          start_next_trial();
        }
      });
}

}  // namespace tickarena
