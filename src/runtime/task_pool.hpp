#pragma once

#include <map>
#include <memory>
#include <mutex>
#include <string>
#include <thread>
#include <utility>
#include <vector>

#include "base/environment.hpp"

namespace tickarena {

/// Threads that run tasks in order of deadline, and of submission among equal deadlines. A task
/// wakes the thread that ran last, whose caches are warmest, or starts one if none is idle.
/// Thread-safe.
class TaskPool {
 public:
  /// A task's deadline and sequence number.
  using TaskKey = std::pair<Instant, uint64_t>;

  /// `niceness` is added to the scheduling niceness of the threads.
  TaskPool(std::string thread_name, size_t thread_count_max, int niceness = 0,
           Task initialize_thread = {});
  ~TaskPool();

  void start_all_threads();
  TaskKey submit(Instant deadline, Task task);
  /// Removes a queued task. Returns false if it has started, or the pool has stopped.
  bool cancel_task(const TaskKey& key);
  /// Waits for running tasks. Queued and later tasks never run.
  void stop();

 private:
  struct Worker;

  /// The caller holds `mutex_`.
  void start_worker();
  void run_worker(Worker& worker);

  const std::string thread_name_;
  const size_t thread_count_max_;
  const int niceness_;
  const Task initialize_thread_;
  std::mutex mutex_;
  std::map<TaskKey, Task> tasks_;
  uint64_t submitted_count_ = 0;
  std::vector<std::unique_ptr<Worker>> workers_;
  /// The last one became idle last.
  std::vector<Worker*> idle_workers_;
  bool is_stopped_ = false;
};

/// The pools behind the TaskQueue values, shared by the event loops of a process.
class TaskQueues {
 public:
  TaskQueues(size_t live_thread_count, Task initialize_background_thread);

  void start_compute_threads();
  void submit(TaskQueue queue, Instant deadline, Task task);
  void stop();

 private:
  TaskPool log_pool_;
  TaskPool disk_pool_;
  TaskPool live_pool_;
  TaskPool heavy_pool_;
  TaskPool background_pool_;
};

}  // namespace tickarena
