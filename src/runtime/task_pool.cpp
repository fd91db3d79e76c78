#include "runtime/task_pool.hpp"

#include <pthread.h>
#include <sys/resource.h>

#include <algorithm>

namespace tickarena {
namespace {

constexpr int kHeavyNiceness = 2;
constexpr int kBackgroundNiceness = 10;
constexpr size_t kBackgroundThreadCountMax = 16;

}  // namespace

TaskPool::TaskPool(std::string thread_name, size_t thread_count_max, int niceness)
    : thread_name_(std::move(thread_name)),
      thread_count_max_(thread_count_max),
      niceness_(niceness) {
  sem_init(&wake_ups_, 0, 0);
}

TaskPool::~TaskPool() {
  stop();
  sem_destroy(&wake_ups_);
}

void TaskPool::submit(Instant deadline, Task task) {
  {
    const std::lock_guard lock(mutex_);
    if (is_stopped_) {
      return;
    }
    tasks_.emplace(deadline, std::move(task));
    if (tasks_.size() > idle_thread_count_ && threads_.size() < thread_count_max_) {
      threads_.emplace_back([this] { run_worker(); });
    }
  }
  sem_post(&wake_ups_);
}

void TaskPool::stop() {
  {
    const std::lock_guard lock(mutex_);
    is_stopped_ = true;
  }
  for (size_t count = threads_.size(); count > 0; --count) {
    sem_post(&wake_ups_);
  }
  threads_.clear();
  tasks_.clear();
}

void TaskPool::run_worker() {
  pthread_setname_np(pthread_self(), thread_name_.c_str());
  // On Linux, niceness is a property of the calling thread.
  setpriority(PRIO_PROCESS, 0, getpriority(PRIO_PROCESS, 0) + niceness_);
  std::unique_lock lock(mutex_);
  while (true) {
    ++idle_thread_count_;
    lock.unlock();
    while (sem_wait(&wake_ups_) != 0) {  // Interrupted by a signal.
    }
    lock.lock();
    --idle_thread_count_;
    if (is_stopped_) {
      return;
    }
    auto entry = tasks_.extract(tasks_.begin());
    lock.unlock();
    entry.mapped()();
    entry = {};
    lock.lock();
  }
}

TaskQueues::TaskQueues(size_t live_thread_count)
    : log_pool_("log", 1),
      disk_pool_("disk", 1),
      live_pool_("live", live_thread_count),
      heavy_pool_("heavy", live_thread_count, kHeavyNiceness),
      background_pool_("background",
                       std::clamp<size_t>(live_thread_count, 2, kBackgroundThreadCountMax),
                       kBackgroundNiceness) {}

void TaskQueues::submit(TaskQueue queue, Instant deadline, Task task) {
  switch (queue) {
    case TaskQueue::kLog:
      return log_pool_.submit({}, std::move(task));
    case TaskQueue::kDisk:
      return disk_pool_.submit({}, std::move(task));
    case TaskQueue::kLive:
      return live_pool_.submit(deadline, std::move(task));
    case TaskQueue::kHeavy:
      return heavy_pool_.submit(deadline, std::move(task));
    case TaskQueue::kBackground:
      return background_pool_.submit(deadline, std::move(task));
  }
}

void TaskQueues::stop() {
  for (TaskPool* pool : {&log_pool_, &disk_pool_, &live_pool_, &heavy_pool_, &background_pool_}) {
    pool->stop();
  }
}

}  // namespace tickarena
