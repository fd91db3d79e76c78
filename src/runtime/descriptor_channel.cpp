#include "runtime/descriptor_channel.hpp"

#include <fmt/format.h>

#include <array>
#include <boost/asio/local/stream_protocol.hpp>
#include <cstring>

#include "base/hash.hpp"

namespace tickarena {
namespace {

/// One byte, with room for one descriptor.
struct DescriptorMessage {
  char byte = 0;
  iovec buffer{&byte, 1};
  alignas(cmsghdr) std::array<char, CMSG_SPACE(sizeof(int))> control{};
  msghdr header{.msg_iov = &buffer,
                .msg_iovlen = 1,
                .msg_control = control.data(),
                .msg_controllen = control.size()};
};

boost::asio::local::stream_protocol::endpoint make_channel_endpoint(const std::string& key) {
  return {'\0' + fmt::format("tickarena-{:016x}", hash_bytes(key))};
}

FileDescriptor open_channel_socket() {
  return FileDescriptor(::socket(AF_UNIX, SOCK_SEQPACKET | SOCK_NONBLOCK | SOCK_CLOEXEC, 0));
}

bool has_same_user(const FileDescriptor& channel) {
  ucred peer{};
  socklen_t size = sizeof(peer);
  return getsockopt(channel.get(), SOL_SOCKET, SO_PEERCRED, &peer, &size) == 0 &&
         peer.uid == geteuid();
}

}  // namespace

FileDescriptor listen_for_channels(const std::string& key) {
  FileDescriptor listener = open_channel_socket();
  const auto endpoint = make_channel_endpoint(key);
  if (::bind(listener.get(), endpoint.data(), endpoint.size()) != 0 ||
      ::listen(listener.get(), SOMAXCONN) != 0) {
    return FileDescriptor();
  }
  return listener;
}

FileDescriptor accept_channel(int listener) {
  FileDescriptor channel(accept4(listener, nullptr, nullptr, SOCK_NONBLOCK | SOCK_CLOEXEC));
  return has_same_user(channel) ? std::move(channel) : FileDescriptor();
}

FileDescriptor open_channel(const std::string& key, const std::vector<std::string>& server_names) {
  FileDescriptor channel = open_channel_socket();
  const auto endpoint = make_channel_endpoint(key);
  const std::string message = fmt::format("{}\n", fmt::join(server_names, "\n"));
  if (::connect(channel.get(), endpoint.data(), endpoint.size()) != 0 || !has_same_user(channel) ||
      ::send(channel.get(), message.data(), message.size(), MSG_NOSIGNAL) < 0) {
    return FileDescriptor();
  }
  return channel;
}

bool send_descriptor(int channel, int descriptor) {
  DescriptorMessage message;
  const cmsghdr control{
      .cmsg_len = CMSG_LEN(sizeof(int)), .cmsg_level = SOL_SOCKET, .cmsg_type = SCM_RIGHTS};
  std::memcpy(message.control.data(), &control, sizeof(control));
  std::memcpy(&message.control[CMSG_LEN(0)], &descriptor, sizeof(int));
  return sendmsg(channel, &message.header, MSG_NOSIGNAL) > 0;
}

int receive_descriptor(int channel) {
  DescriptorMessage message;
  const ssize_t size = recvmsg(channel, &message.header, MSG_CMSG_CLOEXEC);
  int descriptor = -1;
  if (size == 0 || (size < 0 && errno == ECONNRESET)) {
    errno = EPIPE;
  } else if (size > 0 && message.header.msg_controllen < CMSG_LEN(sizeof(int))) {
    errno = EMFILE;
  } else if (size > 0) {
    std::memcpy(&descriptor, &message.control[CMSG_LEN(0)], sizeof(int));
  }
  return descriptor;
}

}  // namespace tickarena
