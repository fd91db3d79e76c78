#include "runtime/socket_set.hpp"

#include <sys/epoll.h>
#include <sys/socket.h>
#include <unistd.h>

#include <array>
#include <utility>

namespace tickarena {
namespace {

using SystemError = boost::system::error_code;

/// Per iteration of the loop, which bounds how long timers and flushes wait for reads.
constexpr int kEventCountMax = 64;

size_t convert_result(ssize_t result, SystemError& error) {
  error = result < 0 ? SystemError(errno, boost::system::system_category()) : SystemError();
  return result < 0 ? 0 : result;
}

}  // namespace

SocketSet::Socket::~Socket() {
  // close() alone does not leave the set while a forked child still has the descriptor.
  select_events({});
  ::close(descriptor_);
}

void SocketSet::Socket::select_events(Events events) {
  const uint32_t mask = (events.input ? EPOLLIN : 0U) | (events.room ? EPOLLOUT : 0U);
  const uint32_t old_mask = std::exchange(event_mask_, mask);
  if (mask == old_mask) {
    return;
  }
  // An empty mask would still report a hang-up, in every iteration.
  const int change = mask == 0 ? EPOLL_CTL_DEL : EPOLL_CTL_MOD;
  epoll_event event{.events = mask, .data = {.u64 = stream_id_.value}};
  if (epoll_ctl(set_.epoll_.native_handle(), old_mask == 0 ? EPOLL_CTL_ADD : change, descriptor_,
                &event) != 0) {
    // The kernel is out of memory or watches. The peer reconnects, and this end times out.
    ::shutdown(descriptor_, SHUT_RDWR);
  }
}

size_t SocketSet::Socket::receive(std::span<char> buffer, SystemError& error) const {
  const size_t size =
      convert_result(::recv(descriptor_, buffer.data(), buffer.size(), MSG_DONTWAIT), error);
  if (size == 0 && !error) {
    error = boost::asio::error::eof;
  }
  return size;
}

size_t SocketSet::Socket::send(std::span<const ByteView> buffers, SystemError& error) {
  constexpr int kFlags = MSG_DONTWAIT | MSG_NOSIGNAL;
  if (buffers.size() == 1) {
    return convert_result(::send(descriptor_, buffers[0].data(), buffers[0].size(), kFlags), error);
  }
  std::vector<iovec>& vectors = set_.gathered_buffers_;
  vectors.clear();
  for (const ByteView buffer : buffers.first(std::min<size_t>(buffers.size(), UIO_MAXIOV))) {
    vectors.push_back({const_cast<char*>(buffer.data()), buffer.size()});
  }
  const msghdr message{.msg_iov = vectors.data(), .msg_iovlen = vectors.size()};
  return convert_result(::sendmsg(descriptor_, &message, kFlags), error);
}

SocketSet::SocketSet(boost::asio::io_context& context, Handler handler)
    : epoll_(context, epoll_create1(EPOLL_CLOEXEC)), handler_(std::move(handler)) {
  wait_for_events();
}

void SocketSet::wait_for_events() {
  epoll_.async_wait(boost::asio::posix::descriptor_base::wait_read,
                    [this](const SystemError& error) {
                      if (!error) {
                        dispatch_events();
                        wait_for_events();
                      }
                    });
}

void SocketSet::dispatch_events() {
  constexpr uint32_t kFailure = EPOLLERR | EPOLLHUP;
  std::array<epoll_event, kEventCountMax> events;  // NOLINT(*-member-init): epoll_wait() fills it.
  const int count = epoll_wait(epoll_.native_handle(), events.data(), kEventCountMax, 0);
  for (const epoll_event& event : std::span(events).first(std::max(count, 0))) {
    handler_({event.data.u64}, {.input = (event.events & (EPOLLIN | kFailure)) != 0,
                                .room = (event.events & (EPOLLOUT | kFailure)) != 0});
  }
}

}  // namespace tickarena
