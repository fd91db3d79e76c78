#pragma once

#include <sys/epoll.h>
#include <sys/uio.h>

#include <array>
#include <boost/system/error_code.hpp>
#include <functional>
#include <map>
#include <mutex>
#include <span>
#include <vector>

#include "base/environment.hpp"
#include "base/file_descriptor.hpp"

namespace tickarena {

/// What one event loop waits for, in one epoll set: sockets, a timer and posted tasks.
///
/// A wake-up for input costs one system call; through Asio it costs four (journal/event-loop.md).
class Reactor {
 public:
  struct Events {
    bool input = false;
    bool room = false;
    /// Reports only new events, not every iteration in which the socket is ready.
    bool is_edge_triggered = false;
  };

  /// A member of the set. Owns its descriptor. No call blocks.
  class Socket {
   public:
    /// A failed socket reports both events. The handler may destroy any socket, including its own.
    using Handler = std::function<void(Events)>;

    Socket(Reactor& reactor, int descriptor, Handler handler, StreamId stream_id = {})
        : descriptor_(descriptor),
          stream_id_(stream_id),
          reactor_(reactor),
          handler_(std::move(handler)) {}
    Socket(const Socket&) = delete;
    Socket& operator=(const Socket&) = delete;
    ~Socket();

    /// Selects the events to report. Makes no system call if they are the current ones. If the
    /// kernel refuses, shuts the socket down and returns false.
    bool select_events(Events events);
    /// The end of the stream is the error `eof`.
    size_t receive(std::span<char> buffer, boost::system::error_code& error) const;
    size_t send(std::span<const ByteView> buffers, boost::system::error_code& error);
    [[nodiscard]] int get_descriptor() const { return descriptor_; }
    /// Leaves the set, and passes the descriptor to the caller.
    [[nodiscard]] int release_descriptor();

   private:
    friend Reactor;

    int descriptor_;
    uint32_t event_mask_ = 0;
    StreamId stream_id_;
    Reactor& reactor_;
    Handler handler_;
  };

  /// `on_timer` receives how late each expiry of the timer was seen. Throws if the process is out
  /// of descriptors.
  explicit Reactor(std::function<void(Duration)> on_timer);

  /// Tasks run in posting order. Thread-safe.
  void post(Task task);
  void post_at(Instant time, Task task);
  /// Ends a wait no later than at `deadline`. Thread-safe.
  void set_timer(Instant deadline);
  /// As set_timer(), but without a timer if `deadline` has passed.
  void wake_at(Instant deadline);

  /// `observer` gets the stream ids of each batch's sockets before their handlers run.
  void set_batch_observer(std::function<void(std::span<const StreamId>)> observer) {
    batch_observer_ = std::move(observer);
  }
  /// Handles one batch of events and tasks. Returns false if there were none.
  bool dispatch_batch(bool may_wait);

 private:
  /// Per batch, which bounds how long timers and flushes wait for reads.
  static constexpr int kEventCountMax = 64;

  void collect_events(bool may_wait);
  void handle_timer();
  bool run_tasks();

  FileDescriptor epoll_;
  std::array<epoll_event, kEventCountMax> events_{};
  /// The part of `events_` that is not handled yet. A destroyed socket clears its pointer there.
  std::span<epoll_event> pending_events_;
  std::function<void(std::span<const StreamId>)> batch_observer_;
  std::vector<iovec> gathered_buffers_;

  /// A timerfd and an eventfd. They are edge-triggered, so neither is ever read.
  Socket timer_;
  Socket wake_up_;
  const std::function<void(Duration)> on_timer_;
  std::mutex timer_mutex_;
  Instant timer_deadline_ = kNever;
  std::multimap<Instant, Task> timed_tasks_;
  std::vector<Task> running_tasks_;

  std::mutex mutex_;
  std::vector<Task> posted_tasks_;
  bool needs_wake_up_ = false;
};

}  // namespace tickarena
