#include "runtime/event_loop.hpp"

#include <openssl/rand.h>

#include <thread>

#include "base/assert.hpp"
#include "runtime/process_usage.hpp"

namespace tickarena {

EventLoop::EventLoop(const RuntimeOptions& options, const TlsContext& tls_context,
                     NameResolver& resolver, PriorityNetworks& priority_networks,
                     TaskQueues& task_queues, FileSystem* file_system)
    : input_poll_interval_(options.input_poll_interval),
      task_queues_(task_queues),
      file_system_(file_system),
      runtime_memory_(options.runtime_memory),
      reactor_([this](Duration lag) { metrics_.event_loop_lag.record(lag); }),
      streams_(reactor_, tls_context, resolver, priority_networks, options) {}

bool EventLoop::run(const std::function<bool()>& is_done, Instant deadline) {
  if (!is_stopped_) {
    reactor_.dispatch_batch(/*may_wait=*/false);
  }
  while (!is_stopped_) {
    const Instant poll_time = std::min(deadline, run_pollers());
    const Instant now = get_time();
    if (is_done && is_done()) {
      return true;
    }
    if (now >= deadline || is_stopped_) {
      break;
    }
    if (poll_time <= now) {
      reactor_.dispatch_batch(/*may_wait=*/false);
    } else {
      wait_for_input(poll_time);
    }
  }
  return false;
}

void EventLoop::wait_for_input(Instant deadline) {
  if (input_poll_interval_ == Duration::zero()) {
    reactor_.set_timer(deadline);
    reactor_.dispatch_batch(/*may_wait=*/true);
    return;
  }
  // Timers share the wake-ups for input, so they too are up to one interval late.
  while (!reactor_.dispatch_batch(/*may_wait=*/false) && get_time() < deadline) {
    std::this_thread::sleep_for(input_poll_interval_);
  }
}

void EventLoop::stop() {
  is_stopped_ = true;
  reactor_.post([] {});
}

Instant EventLoop::run_pollers() {
  Instant deadline = streams_.poll();
  // By index, because a poller may add another.
  const size_t poller_count = pollers_.size();
  for (size_t index = poller_count; index-- > 0;) {
    deadline = std::min(deadline, pollers_[index]->poll());
  }
  return pollers_.size() > poller_count ? Instant{} : deadline;
}

void EventLoop::run_task(TaskQueue queue, Instant deadline, Task work, Task completion) {
  task_queues_.submit(queue, deadline,
                      [this, work = std::move(work), completion = std::move(completion)]() mutable {
                        work();
                        // The completion may rely on being the last owner of shared state.
                        work = nullptr;
                        if (completion) {
                          post(std::move(completion));
                        }
                      });
}

std::chrono::sys_seconds EventLoop::get_wall_time() const {
  return std::chrono::floor<std::chrono::seconds>(std::chrono::system_clock::now());
}

uint64_t EventLoop::generate_random() {
  if (random_value_count_ == 0) {
    const int status =
        RAND_bytes(reinterpret_cast<unsigned char*>(random_values_.data()), sizeof(random_values_));
    TICKARENA_ASSERT_EQ(status, 1);
    random_value_count_ = random_values_.size();
  }
  return random_values_[--random_value_count_];
}

ProcessUsage EventLoop::get_process_usage() const {
  return measure_process_usage();
}

FileSystem& EventLoop::get_file_system() {
  TICKARENA_ASSERT(file_system_ != nullptr);
  return *file_system_;
}

}  // namespace tickarena
