#include "runtime/event_loop.hpp"

#include <openssl/rand.h>

#include <boost/asio/executor_work_guard.hpp>
#include <boost/asio/post.hpp>
#include <csignal>

#include "base/assert.hpp"
#include "runtime/process_usage.hpp"

namespace tickarena {

EventLoop::EventLoop(const RuntimeOptions& options, const TlsContext& tls_context,
                     NameResolver& resolver, TaskQueues& task_queues, FileSystem* file_system)
    : input_poll_interval_(options.input_poll_interval),
      task_queues_(task_queues),
      file_system_(file_system),
      runtime_memory_(options.runtime_memory),
      streams_(context_, tls_context, resolver, options.source_ip_address,
               [this] { schedule_poll(); }) {}

bool EventLoop::run(const std::function<bool()>& is_done, Instant deadline) {
  is_done_ = is_done;
  run_deadline_ = deadline;
  has_finished_ = false;
  const auto work_guard = boost::asio::make_work_guard(context_);
  context_.restart();
  schedule_poll();
  while (!is_stopped_ && !context_.stopped()) {
    if (input_poll_interval_ == Duration::zero()) {
      context_.run();
    } else if (context_.poll(); !context_.stopped()) {
      std::this_thread::sleep_until(std::min(get_time() + input_poll_interval_, timer_deadline_));
    }
  }
  return has_finished_;
}

void EventLoop::stop() {
  is_stopped_ = true;
  context_.stop();
}

void EventLoop::handle_signals(Task task) {
  signals_.emplace(context_, SIGINT, SIGTERM);
  signals_->async_wait([task = std::move(task)](const boost::system::error_code& error, int) {
    if (!error) {
      task();
    }
  });
}

void EventLoop::schedule_poll() {
  if (!std::exchange(is_poll_scheduled_, true)) {
    // The context runs this after the inputs that it has already collected.
    boost::asio::post(context_, [this] { run_pollers(); });
  }
}

void EventLoop::run_pollers() {
  is_poll_scheduled_ = false;
  Instant deadline = std::min(run_deadline_, streams_.poll());
  // By index, because a poller may add another.
  const size_t poller_count = pollers_.size();
  for (size_t index = poller_count; index-- > 0;) {
    deadline = std::min(deadline, pollers_[index]->poll());
  }
  const Instant now = get_time();
  has_finished_ = is_done_ && is_done_();
  if (has_finished_ || now >= run_deadline_) {
    context_.stop();
  } else if (deadline <= now || pollers_.size() > poller_count) {
    schedule_poll();
  } else {
    set_timer(deadline);
  }
}

void EventLoop::set_timer(Instant deadline) {
  // A timer that is too early costs one idle iteration; moving it costs a system call each time.
  if (deadline >= timer_deadline_) {
    return;
  }
  timer_deadline_ = deadline;
  timer_.expires_at(deadline);
  timer_.async_wait([this, deadline](const boost::system::error_code& error) {
    if (!error) {
      metrics_.event_loop_lag.record(get_time() - deadline);
      timer_deadline_ = kNever;
      schedule_poll();
    }
  });
}

void EventLoop::post(Task task) {
  boost::asio::post(context_, [this, task = std::move(task)] {
    task();
    schedule_poll();
  });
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
