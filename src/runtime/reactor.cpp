#include "runtime/reactor.hpp"

#include <sys/eventfd.h>
#include <sys/socket.h>
#include <sys/timerfd.h>
#include <unistd.h>

#include <boost/asio/error.hpp>
#include <boost/container/static_vector.hpp>
#include <system_error>
#include <utility>

#include "base/assert.hpp"
#include "base/prefetch.hpp"
#include "runtime/socket_support.hpp"

namespace tickarena {
namespace {

using SystemError = boost::system::error_code;

int require_descriptor(int descriptor) {
  if (descriptor < 0) {
    throw std::system_error(errno, std::system_category(), "cannot create an event loop");
  }
  return descriptor;
}

size_t convert_result(ssize_t result, SystemError& error) {
  error = result < 0 ? get_last_system_error() : SystemError();
  return result < 0 ? 0 : result;
}

}  // namespace

Reactor::Socket::~Socket() {
  if (descriptor_ >= 0) {
    ::close(release_descriptor());
  }
}

int Reactor::Socket::release_descriptor() {
  // close() alone does not leave the set while a forked child still has the descriptor.
  select_events({});
  for (epoll_event& event : reactor_.pending_events_) {
    if (event.data.ptr == this) {
      event.data.ptr = nullptr;
    }
  }
  return std::exchange(descriptor_, -1);
}

bool Reactor::Socket::select_events(Events events) {
  const uint32_t mask = (events.input ? EPOLLIN : 0U) | (events.room ? EPOLLOUT : 0U) |
                        (events.is_edge_triggered ? EPOLLET : 0U);
  const uint32_t old_mask = std::exchange(event_mask_, mask);
  if (mask == old_mask) {
    return true;
  }
  // An empty mask would still report a hang-up, in every iteration.
  const int change = mask == 0 ? EPOLL_CTL_DEL : EPOLL_CTL_MOD;
  epoll_event event{.events = mask, .data = {.ptr = this}};
  if (epoll_ctl(reactor_.epoll_.get(), old_mask == 0 ? EPOLL_CTL_ADD : change, descriptor_,
                &event) != 0) {
    // The kernel is out of memory or watches. The peer reconnects, and this end times out.
    ::shutdown(descriptor_, SHUT_RDWR);
    return false;
  }
  return true;
}

size_t Reactor::Socket::receive(std::span<char> buffer, SystemError& error) const {
  const size_t size =
      convert_result(::recv(descriptor_, buffer.data(), buffer.size(), MSG_DONTWAIT), error);
  if (size == 0 && !error) {
    error = boost::asio::error::eof;
  }
  return size;
}

size_t Reactor::Socket::send(std::span<const ByteView> buffers, SystemError& error) {
  constexpr int kFlags = MSG_DONTWAIT | MSG_NOSIGNAL;
  if (buffers.size() == 1) {
    return convert_result(::send(descriptor_, buffers[0].data(), buffers[0].size(), kFlags), error);
  }
  std::vector<iovec>& vectors = reactor_.gathered_buffers_;
  vectors.clear();
  for (const ByteView buffer : buffers.first(std::min<size_t>(buffers.size(), UIO_MAXIOV))) {
    vectors.push_back({const_cast<char*>(buffer.data()), buffer.size()});
  }
  const msghdr message{.msg_iov = vectors.data(), .msg_iovlen = vectors.size()};
  return convert_result(::sendmsg(descriptor_, &message, kFlags), error);
}

Reactor::Reactor(std::function<void(Duration)> on_timer)
    : epoll_(require_descriptor(epoll_create1(EPOLL_CLOEXEC))),
      timer_(*this, require_descriptor(timerfd_create(CLOCK_MONOTONIC, TFD_CLOEXEC)),
             [this](Events) { handle_timer(); }),
      wake_up_(*this, require_descriptor(eventfd(0, EFD_CLOEXEC)), [](Events) {}),
      on_timer_(std::move(on_timer)) {
  for (Socket* source : {&timer_, &wake_up_}) {
    if (!source->select_events({.input = true, .is_edge_triggered = true})) {
      throw std::runtime_error("cannot create an event loop: epoll is out of memory or watches");
    }
  }
}

void Reactor::post(Task task) {
  std::unique_lock lock(mutex_);
  posted_tasks_.push_back(std::move(task));
  if (std::exchange(needs_wake_up_, false)) {
    lock.unlock();
    eventfd_write(wake_up_.get_descriptor(), 1);
  }
}

void Reactor::post_at(Instant time, Task task) {
  timed_tasks_.emplace(time, std::move(task));
  set_timer(time);
}

void Reactor::wake_at(Instant deadline) {
  if (deadline <= std::chrono::steady_clock::now()) {
    post([] {});
  } else {
    set_timer(deadline);
  }
}

void Reactor::set_timer(Instant deadline) {
  const std::scoped_lock lock(timer_mutex_);
  // A timer that is too early costs one idle iteration; moving it costs a system call each time.
  if (deadline >= timer_deadline_) {
    return;
  }
  timer_deadline_ = deadline;
  // Zero would disarm the timer.
  const auto time = std::max<std::chrono::nanoseconds>(deadline.time_since_epoch(), 1ns);
  const itimerspec setting{.it_value = {.tv_sec = time / 1s, .tv_nsec = (time % 1s).count()}};
  const int status = timerfd_settime(timer_.get_descriptor(), TFD_TIMER_ABSTIME, &setting, nullptr);
  TICKARENA_ASSERT_EQ(status, 0);
}

void Reactor::handle_timer() {
  const Instant now = std::chrono::steady_clock::now();
  std::unique_lock lock(timer_mutex_);
  const Instant deadline = std::exchange(timer_deadline_, kNever);
  lock.unlock();
  // Another thread may have set the timer again after it had expired.
  if (deadline <= now) {
    on_timer_(now - deadline);
  }
  while (!timed_tasks_.empty() && timed_tasks_.begin()->first <= now) {
    post(std::move(timed_tasks_.extract(timed_tasks_.begin()).mapped()));
  }
  if (!timed_tasks_.empty()) {
    set_timer(timed_tasks_.begin()->first);
  }
}

void Reactor::collect_events(bool may_wait) {
  std::unique_lock lock(mutex_);
  const bool waits = needs_wake_up_ = may_wait && posted_tasks_.empty();
  lock.unlock();
  int count = epoll_wait(epoll_.get(), events_.data(), kEventCountMax, waits ? -1 : 0);
  if (count < 0) {
    // SIGSTOP interrupts the wait. An overdue tick must not close before its commands are read.
    count = epoll_wait(epoll_.get(), events_.data(), kEventCountMax, 0);
  }
  pending_events_ = std::span(events_).first(std::max(count, 0));
  lock.lock();
  needs_wake_up_ = false;
}

bool Reactor::dispatch_batch(bool may_wait) {
  constexpr uint32_t kFailure = EPOLLERR | EPOLLHUP;
  collect_events(may_wait);
  const bool has_events = !pending_events_.empty();
  boost::container::static_vector<StreamId, kEventCountMax> stream_ids;
  for (const epoll_event& event : pending_events_) {
    const auto* socket = static_cast<const Socket*>(event.data.ptr);
    prefetch_object(socket);
    if (socket->stream_id_ != StreamId{}) {
      stream_ids.push_back(socket->stream_id_);
    }
  }
  if (!stream_ids.empty()) {
    batch_observer_({stream_ids.data(), stream_ids.size()});
  }
  while (!pending_events_.empty()) {
    const epoll_event event = pending_events_.front();
    pending_events_ = pending_events_.subspan(1);
    if (const auto* socket = static_cast<const Socket*>(event.data.ptr)) {
      // The copy outlives a socket that the call destroys.
      Socket::Handler(socket->handler_)({.input = (event.events & (EPOLLIN | kFailure)) != 0,
                                         .room = (event.events & (EPOLLOUT | kFailure)) != 0});
    }
  }
  return run_tasks() || has_events;
}

bool Reactor::run_tasks() {
  running_tasks_.clear();
  {
    const std::scoped_lock lock(mutex_);
    running_tasks_.swap(posted_tasks_);
  }
  for (Task& task : running_tasks_) {
    std::exchange(task, nullptr)();
  }
  return !running_tasks_.empty();
}

}  // namespace tickarena
