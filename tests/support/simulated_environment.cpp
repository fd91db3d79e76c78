#include "support/simulated_environment.hpp"

#include <utility>

#include "support/simulation.hpp"

namespace tickarena {

Instant SimulatedEnvironment::get_time() const {
  return simulation_.get_time() + machine_.clock_offset_;
}

std::chrono::sys_seconds SimulatedEnvironment::get_wall_time() const {
  constexpr std::chrono::sys_days kStartDate = std::chrono::year(2030) / 1 / 1;
  return kStartDate + machine_.wall_clock_offset_ +
         std::chrono::floor<std::chrono::seconds>(simulation_.get_time().time_since_epoch());
}

uint64_t SimulatedEnvironment::generate_random() {
  return simulation_.get_random().draw();
}

ProcessUsage SimulatedEnvironment::get_process_usage() const {
  return process_usage_;
}

void SimulatedEnvironment::add_poller(Poller& poller) {
  pollers_.push_back(&poller);
  request_poll();
}

Result<void> SimulatedEnvironment::listen(const std::string& address, const StreamOptions& options,
                                          StreamHandler& handler) {
  return simulation_.get_network().listen(*this, address, options, handler);
}

StreamId SimulatedEnvironment::connect(const std::string& address, const StreamOptions& options,
                                       StreamHandler& handler) {
  return simulation_.get_network().connect(*this, address, options, handler);
}

size_t SimulatedEnvironment::write(StreamId stream_id, std::span<const ByteView> buffers) {
  return simulation_.get_network().write(stream_id, buffers);
}

void SimulatedEnvironment::set_stream_handler(StreamId stream_id, StreamHandler& handler) {
  if (auto* endpoint = simulation_.get_network().find_endpoint(stream_id)) {
    endpoint->handler = &handler;
  }
}

void SimulatedEnvironment::set_reading(StreamId stream_id, bool is_reading) {
  simulation_.get_network().set_reading(stream_id, is_reading);
}

SegmentCounts SimulatedEnvironment::get_segment_counts(StreamId stream_id) {
  return simulation_.get_network().get_segment_counts(stream_id);
}

void SimulatedEnvironment::close(StreamId stream_id) {
  simulation_.get_network().close(stream_id);
}

void SimulatedEnvironment::post(Task task) {
  post_after(0s, std::move(task));
}

void SimulatedEnvironment::post_after(Duration delay, Task task) {
  machine_.schedule_in_process(delay, [this, task = std::move(task)] {
    task();
    request_poll();
  });
}

void SimulatedEnvironment::run_task(TaskQueue queue, Instant /*deadline*/, Task work,
                                    Task completion) {
  machine_.run_task(queue, std::move(work), [this, completion = std::move(completion)] {
    if (completion) {
      post(completion);
    }
  });
}

std::span<char> SimulatedEnvironment::get_runtime_memory() {
  Bytes& memory = machine_.get_runtime_memory();
  memory.resize(kRuntimeMemoryBytes);
  return memory;
}

FileSystem& SimulatedEnvironment::get_file_system() {
  return machine_.get_disk();
}

const std::string& SimulatedEnvironment::get_host() const {
  return machine_.get_host();
}

void SimulatedEnvironment::request_poll() {
  if (!std::exchange(is_poll_requested_, true)) {
    machine_.schedule_in_process(
        simulation_.get_options().poll_latency.draw(simulation_.get_random()),
        [this] { run_pollers(); });
  }
}

void SimulatedEnvironment::run_pollers() {
  is_poll_requested_ = false;
  Instant deadline = kNever;
  for (size_t index = pollers_.size(); index > 0; --index) {
    deadline = std::min(deadline, pollers_[index - 1]->poll());
  }
  if (deadline >= timer_deadline_) {
    return;
  }
  timer_deadline_ = deadline;
  machine_.schedule_in_process(std::max(deadline, get_time()) - get_time(), [this, deadline] {
    if (timer_deadline_ == deadline) {
      timer_deadline_ = kNever;
      request_poll();
    }
  });
}

}  // namespace tickarena
