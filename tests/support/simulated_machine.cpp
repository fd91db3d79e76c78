#include "support/simulated_machine.hpp"

#include <utility>

#include "base/assert.hpp"
#include "support/simulated_environment.hpp"
#include "support/simulation.hpp"

namespace tickarena {

SimulatedMachine::SimulatedMachine(Simulation& simulation, std::string host)
    : simulation_(simulation),
      host_(std::move(host)),
      clock_offset_(simulation.get_random().draw_duration(10s, 2400h)) {}

Environment& SimulatedMachine::start_process() {
  TICKARENA_ASSERT(!is_running());
  return add_event_loop();
}

Environment& SimulatedMachine::add_event_loop() {
  return *loops_.emplace_back(std::make_shared<SimulatedEnvironment>(simulation_, *this));
}

void SimulatedMachine::kill_process() {
  end_process(true);
}

void SimulatedMachine::cut_power() {
  end_process(false);
  runtime_memory_.clear();
  disk_.lose_power(simulation_.get_random());
  clock_offset_ =
      simulation_.get_random().draw_duration(10s, 60s) - simulation_.get_time().time_since_epoch();
}

void SimulatedMachine::set_paused(bool is_paused) {
  if (is_paused && !is_paused_ && is_running()) {
    paused_at_ = simulation_.get_time();
  }
  is_paused_ = is_paused;
  if (!is_paused) {
    for (Task& task : std::exchange(deferred_tasks_, {})) {
      schedule_in_process(0s, std::move(task));
    }
  }
}

void SimulatedMachine::start_throttling(Duration pause, Duration period) {
  const uint64_t generation = ++throttle_generation_;
  set_paused(is_running());
  simulation_.schedule(pause, [=, this] {
    if (generation == throttle_generation_) {
      set_paused(false);
    }
  });
  simulation_.schedule(period, [=, this] {
    if (generation == throttle_generation_) {
      start_throttling(pause, period);
    }
  });
}

void SimulatedMachine::stop_throttling() {
  ++throttle_generation_;
  set_paused(false);
}

void SimulatedMachine::set_disk_hung(bool is_hung) {
  is_disk_hung_ = is_hung;
  schedule_disk_task(log_queue_);
  schedule_disk_task(disk_queue_);
}

void SimulatedMachine::request_poll() {
  for (const auto& loop : loops_) {
    loop->request_poll();
  }
}

void SimulatedMachine::schedule_in_process(Duration delay, Task task) {
  simulation_.schedule(delay,
                       [this, generation = process_generation_, task = std::move(task)]() mutable {
                         if (generation != process_generation_) {
                           return;
                         }
                         if (is_paused_) {
                           deferred_tasks_.push_back(std::move(task));
                         } else {
                           simulation_.active_machine_ = this;
                           task();
                           simulation_.active_machine_ = nullptr;
                         }
                       });
}

void SimulatedMachine::run_task(TaskQueue queue, Task work, Task on_finished) {
  if (queue == TaskQueue::kLog || queue == TaskQueue::kDisk) {
    DiskQueue& disk_queue = queue == TaskQueue::kLog ? log_queue_ : disk_queue_;
    disk_queue.tasks.push_back({std::move(work), std::move(on_finished)});
    schedule_disk_task(disk_queue);
    return;
  }
  const Duration latency =
      simulation_.get_options().compute_task_latency.draw(simulation_.get_random());
  schedule_in_process(latency + compute_delay_ +
                          (queue == TaskQueue::kHeavy ? heavy_task_delay_ : 0s) +
                          (queue == TaskQueue::kBackground ? background_task_delay_ : 0s),
                      [work = std::move(work), on_finished = std::move(on_finished)] {
                        work();
                        on_finished();
                      });
}

void SimulatedMachine::schedule_disk_task(DiskQueue& queue) {
  if (queue.is_scheduled || queue.tasks.empty() || is_disk_hung_) {
    return;
  }
  queue.is_scheduled = true;
  const Duration latency =
      simulation_.get_options().disk_task_latency.draw(simulation_.get_random()) +
      (&queue == &log_queue_ ? log_write_delay_ : disk_task_delay_);
  schedule_in_process(latency, [this, &queue] {
    queue.is_scheduled = false;
    if (is_disk_hung_) {
      return;
    }
    const DiskTask task = std::move(queue.tasks.front());
    queue.tasks.pop_front();
    task.work();
    task.on_finished();
    schedule_disk_task(queue);
  });
}

void SimulatedMachine::end_process(bool notifies_peers) {
  for (DiskQueue* queue : {&log_queue_, &disk_queue_}) {
    if (queue->is_scheduled && !is_disk_hung_) {
      disk_.limit_modifications(simulation_.get_random().draw_below(6));
      queue->tasks.front().work();
      disk_.limit_modifications(std::nullopt);
    }
  }
  for (const auto& loop : loops_) {
    simulation_.get_network().remove_loop(*loop, notifies_peers);
  }
  while (!objects_.empty()) {
    objects_.pop_back();
  }
  ++process_generation_;
  log_queue_ = {};
  disk_queue_ = {};
  deferred_tasks_.clear();
  loops_.clear();
  is_paused_ = false;
}

}  // namespace tickarena
