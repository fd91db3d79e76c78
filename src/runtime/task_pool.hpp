#pragma once

#include <semaphore.h>

#include <map>
#include <mutex>
#include <string>
#include <thread>
#include <vector>

#include "io/environment.hpp"

namespace tickarena {

/// Threads that run tasks in order of deadline, and of submission among equal deadlines. A thread
/// starts when a task finds none idle. Thread-safe.
class TaskPool {
 public:
  /// `niceness` is added to the scheduling niceness of the threads.
  TaskPool(std::string thread_name, size_t thread_count_max, int niceness = 0);
  ~TaskPool();

  void submit(Instant deadline, Task task);
  /// Waits for running tasks. Queued and later tasks never run.
  void stop();

 private:
  void run_worker();

  const std::string thread_name_;
  const size_t thread_count_max_;
  const int niceness_;
  std::mutex mutex_;
  /// One per task, and one per thread at the end. Posting it never waits. The event loop was
  /// seen to stall in condition_variable::notify_one(), for a cause that is not known
  /// (journal/simulator-loss-gap.md).
  sem_t wake_ups_{};
  std::multimap<Instant, Task> tasks_;
  std::vector<std::jthread> threads_;
  size_t idle_thread_count_ = 0;
  bool is_stopped_ = false;
};

/// The pools behind the TaskQueue values, shared by the event loops of a process.
class TaskQueues {
 public:
  explicit TaskQueues(size_t live_thread_count);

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
