#include "runtime/task_pool.hpp"

#include <pthread.h>
#include <semaphore.h>
#include <sys/resource.h>

#include <algorithm>
#include <utility>

namespace tickarena {
namespace {

constexpr int kHeavyNiceness = 2;
constexpr int kBackgroundNiceness = 10;
constexpr size_t kBackgroundThreadCountMax = 16;

}  // namespace

struct TaskPool::Worker {
  Worker() { sem_init(&wake_up, 0, 0); }
  ~Worker() {
    thread.join();
    sem_destroy(&wake_up);
  }

  /// Posting it never waits. The event loop was seen to stall in condition_variable::notify_one(),
  /// for a cause that is not known (journal/simulator-loss-gap.md).
  sem_t wake_up{};
  std::thread thread;
};

TaskPool::TaskPool(std::string thread_name, size_t thread_count_max, int niceness,
                   Task initialize_thread)
    : thread_name_(std::move(thread_name)),
      thread_count_max_(thread_count_max),
      niceness_(niceness),
      initialize_thread_(std::move(initialize_thread)) {}

TaskPool::~TaskPool() {
  stop();
}

TaskPool::TaskKey TaskPool::submit(Instant deadline, Task task) {
  std::unique_lock lock(mutex_);
  const TaskKey key{deadline, submitted_count_++};
  if (is_stopped_) {
    return key;
  }
  tasks_.emplace(key, std::move(task));
  if (!idle_workers_.empty()) {
    Worker* const worker = idle_workers_.back();
    idle_workers_.pop_back();
    lock.unlock();
    sem_post(&worker->wake_up);
  } else if (workers_.size() < thread_count_max_) {
    start_worker();
  }
  return key;
}

bool TaskPool::cancel_task(const TaskKey& key) {
  const std::lock_guard lock(mutex_);
  return !is_stopped_ && tasks_.erase(key) > 0;
}

void TaskPool::start_all_threads() {
  const std::lock_guard lock(mutex_);
  while (workers_.size() < thread_count_max_) {
    start_worker();
  }
}

void TaskPool::start_worker() {
  Worker& worker = *workers_.emplace_back(std::make_unique<Worker>());
  worker.thread = std::thread([this, &worker] { run_worker(worker); });
}

void TaskPool::stop() {
  {
    const std::lock_guard lock(mutex_);
    is_stopped_ = true;
    for (Worker* const worker : std::exchange(idle_workers_, {})) {
      sem_post(&worker->wake_up);
    }
  }
  workers_.clear();
  tasks_.clear();
}

void TaskPool::run_worker(Worker& worker) {
  pthread_setname_np(pthread_self(), thread_name_.c_str());
  // On Linux, niceness is a property of the calling thread.
  setpriority(PRIO_PROCESS, 0, getpriority(PRIO_PROCESS, 0) + niceness_);
  if (initialize_thread_) {
    initialize_thread_();
  }
  for (std::unique_lock lock(mutex_); !is_stopped_; lock.lock()) {
    if (tasks_.empty()) {
      idle_workers_.push_back(&worker);
      lock.unlock();
      while (sem_wait(&worker.wake_up) != 0) {  // Interrupted by a signal.
      }
    } else {
      const auto entry = tasks_.extract(tasks_.begin());
      lock.unlock();
      entry.mapped()();
    }
  }
}

TaskQueues::TaskQueues(size_t live_thread_count, Task initialize_background_thread)
    : log_pool_("log", 1),
      disk_pool_("disk", 1),
      live_pool_("live", live_thread_count),
      heavy_pool_("heavy", live_thread_count, kHeavyNiceness),
      background_pool_("background",
                       std::clamp<size_t>(live_thread_count, 2, kBackgroundThreadCountMax),
                       kBackgroundNiceness, std::move(initialize_background_thread)) {}

void TaskQueues::start_compute_threads() {
  for (TaskPool* pool : {&live_pool_, &heavy_pool_, &background_pool_}) {
    pool->start_all_threads();
  }
}

void TaskQueues::submit(TaskQueue queue, Instant deadline, Task task) {
  switch (queue) {
    case TaskQueue::kLog:
      log_pool_.submit({}, std::move(task));
      break;
    case TaskQueue::kDisk:
      disk_pool_.submit({}, std::move(task));
      break;
    case TaskQueue::kLive:
      live_pool_.submit(deadline, std::move(task));
      break;
    case TaskQueue::kHeavy:
      heavy_pool_.submit(deadline, std::move(task));
      break;
    case TaskQueue::kBackground:
      background_pool_.submit(deadline, std::move(task));
      break;
  }
}

void TaskQueues::stop() {
  for (TaskPool* pool : {&log_pool_, &disk_pool_, &live_pool_, &heavy_pool_, &background_pool_}) {
    pool->stop();
  }
}

}  // namespace tickarena
