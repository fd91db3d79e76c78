#pragma once

#include <deque>
#include <memory>
#include <string>
#include <vector>

#include "base/environment.hpp"
#include "support/memory_file_system.hpp"

namespace tickarena {

class Simulation;
class SimulatedEnvironment;

/// A host with one disk, one clock and at most one process.
class SimulatedMachine {
 public:
  SimulatedMachine(Simulation& simulation, std::string host);

  /// Starts a process and returns its event loop.
  Environment& start_process();
  /// Returns a further event loop of the running process.
  Environment& add_event_loop();

  /// Constructs an object that lives until the process ends. Objects are destroyed in reverse
  /// order.
  template <typename Object, typename... Arguments>
  Object& emplace(Arguments&&... arguments) {
    auto object = std::make_shared<Object>(std::forward<Arguments>(arguments)...);
    objects_.push_back(object);
    return *object;
  }

  /// Keeps `object` alive until the process ends.
  template <typename Object>
  Object& adopt(std::unique_ptr<Object> object) {
    return *emplace<std::unique_ptr<Object>>(std::move(object));
  }

  /// SIGKILL: the streams close, disk tasks stop at a random operation, unsynced writes survive.
  /// Not callable from inside the process.
  void kill_process();
  /// As kill_process(), but peers are not told and unsynced writes may be lost or torn.
  void cut_power();
  /// SIGSTOP and SIGCONT. The machine still accepts connections and buffers data.
  void set_paused(bool is_paused);
  /// Pauses the machine's processes for `pause` of every `period`, until stop_throttling().
  void start_throttling(Duration pause, Duration period);
  void stop_throttling();
  /// While hung, no task of TaskQueue::kLog or kDisk finishes.
  void set_disk_hung(bool is_hung);
  /// Adds `delay` to every task of TaskQueue::kLive, kHeavy and kBackground.
  void set_compute_delay(Duration delay) { compute_delay_ = delay; }
  /// Adds `delay` to every task of TaskQueue::kLog.
  void set_log_write_delay(Duration delay) { log_write_delay_ = delay; }
  /// Adds `delay` to every task of TaskQueue::kDisk.
  void set_disk_task_delay(Duration delay) { disk_task_delay_ = delay; }
  /// Adds a further `delay` to every task of TaskQueue::kHeavy.
  void set_heavy_task_delay(Duration delay) { heavy_task_delay_ = delay; }
  /// Adds a further `delay` to every task of TaskQueue::kBackground.
  void set_background_task_delay(Duration delay) { background_task_delay_ = delay; }
  void set_wall_clock_offset(std::chrono::seconds offset) { wall_clock_offset_ = offset; }
  /// A negative `offset` at the end of a pause models a suspended virtual machine.
  void shift_monotonic_clock(Duration offset) { clock_offset_ += offset; }
  /// Polls the process soon. Needed after calling into a core from outside the process.
  void request_poll();

  [[nodiscard]] bool is_running() const { return !loops_.empty(); }
  [[nodiscard]] bool is_paused() const { return is_paused_; }
  /// Returns when a running process was last paused.
  [[nodiscard]] Instant get_paused_at() const { return paused_at_; }
  [[nodiscard]] const std::string& get_host() const { return host_; }
  MemoryFileSystem& get_disk() { return disk_; }
  /// Survives kill_process() but not cut_power(). Replace it only while no process runs.
  Bytes& get_runtime_memory() { return runtime_memory_; }

 private:
  friend class SimulatedEnvironment;

  struct DiskTask {
    Task work;
    Task on_finished;
  };

  struct DiskQueue {
    std::deque<DiskTask> tasks;
    bool is_scheduled = false;
  };

  /// Runs `task` after `delay` or, if the process is then paused, when it resumes. Drops it if the
  /// process has ended.
  void schedule_in_process(Duration delay, Task task);
  void run_task(TaskQueue queue, Task work, Task on_finished);
  void schedule_disk_task(DiskQueue& queue);
  void end_process(bool notifies_peers);

  Simulation& simulation_;
  std::string host_;
  MemoryFileSystem disk_;
  Bytes runtime_memory_;
  Duration clock_offset_;
  std::chrono::seconds wall_clock_offset_{};
  Duration compute_delay_{};
  Duration heavy_task_delay_{};
  Duration background_task_delay_{};
  Duration log_write_delay_{};
  Duration disk_task_delay_{};
  Instant paused_at_ = Instant::min();
  bool is_paused_ = false;
  bool is_disk_hung_ = false;
  /// Increases to cancel the scheduled steps of start_throttling().
  uint64_t throttle_generation_ = 0;
  /// Increases when a process ends.
  uint64_t process_generation_ = 0;
  std::vector<std::shared_ptr<SimulatedEnvironment>> loops_;
  std::vector<std::shared_ptr<void>> objects_;
  std::deque<Task> deferred_tasks_;
  DiskQueue log_queue_;
  DiskQueue disk_queue_;
};

}  // namespace tickarena
