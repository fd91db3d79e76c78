#pragma once

#include <sys/uio.h>

#include <boost/asio/io_context.hpp>
#include <boost/asio/posix/stream_descriptor.hpp>
#include <functional>
#include <span>
#include <vector>

#include "base/environment.hpp"

namespace tickarena {

/// The connected sockets of one event loop, in a level-triggered epoll set on which Asio waits.
///
/// Asio's own wait on a socket costs an epoll_ctl() and a handler for every message, a fifth of the
/// whole read (journal/event-loop.md).
class SocketSet {
 public:
  struct Events {
    bool input = false;
    bool room = false;
  };

  /// A member of the set. Owns its descriptor. No call blocks.
  class Socket {
   public:
    Socket(SocketSet& set, int descriptor, StreamId stream_id)
        : set_(set), descriptor_(descriptor), stream_id_(stream_id) {}
    Socket(const Socket&) = delete;
    Socket& operator=(const Socket&) = delete;
    ~Socket();

    /// Selects the events to report. Makes no system call if they are the current ones.
    void select_events(Events events);
    /// The end of the stream is the error `eof`.
    size_t receive(std::span<char> buffer, boost::system::error_code& error) const;
    size_t send(std::span<const ByteView> buffers, boost::system::error_code& error);
    [[nodiscard]] int get_descriptor() const { return descriptor_; }

   private:
    SocketSet& set_;
    int descriptor_;
    uint32_t event_mask_ = 0;
    StreamId stream_id_;
  };

  /// A failed socket reports both events. The socket may have been destroyed by an earlier call.
  using Handler = std::function<void(StreamId, Events)>;

  SocketSet(boost::asio::io_context& context, Handler handler);

 private:
  void wait_for_events();
  void dispatch_events();

  boost::asio::posix::stream_descriptor epoll_;
  Handler handler_;
  std::vector<iovec> gathered_buffers_;
};

}  // namespace tickarena
