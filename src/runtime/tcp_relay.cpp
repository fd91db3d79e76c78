#include "runtime/tcp_relay.hpp"

#include "runtime/socket_support.hpp"

namespace tickarena {
namespace {

constexpr Duration kRelayDialTimeout = 5s;
/// Longer than a gateway lets a connection idle.
constexpr Duration kRelayIdleTimeout = 150s;
constexpr size_t kRelayBufferSize = 32 << 10;

}  // namespace

TcpRelay::TcpRelay(Reactor& reactor, NameResolver& resolver, FileDescriptor client,
                   HostAndPort address, const std::string& source_ip_address)
    : reactor_(reactor),
      client_(std::move(client)),
      activity_time_(std::chrono::steady_clock::now()),
      deadline_(activity_time_ + kRelayDialTimeout) {
  const auto on_finished = [this](int descriptor, const boost::system::error_code& error) {
    if (error) {
      deadline_ = {};
    } else {
      start_copying(descriptor);
    }
  };
  dial_ = std::make_shared<TcpDial>(
      reactor,
      TcpDial::Request{std::move(address), {.source_ip_address = source_ip_address}, on_finished});
  dial_->start(resolver);
}

void TcpRelay::start_copying(int server_descriptor) {
  const auto handler = [this](Reactor::Events) { copy_input(); };
  apply_stream_options(client_.get(), {});
  endpoints_[0].socket.emplace(reactor_, client_.release(), handler);
  endpoints_[1].socket.emplace(reactor_, server_descriptor, handler);
  copy_input();
}

void TcpRelay::copy_input() {
  auto& [client, server] = endpoints_;
  const bool is_open = copy_input(client, server) && copy_input(server, client) &&
                       !(client.has_ended && server.has_ended) && deadline_ != Instant{};
  activity_time_ = std::chrono::steady_clock::now();
  deadline_ = is_open ? activity_time_ + kRelayIdleTimeout : Instant{};
  for (const auto& [own, other] : {std::pair{&client, &server}, {&server, &client}}) {
    own->socket->select_events({.input = is_open && own->input.empty() && !own->has_ended,
                                .room = is_open && !other->input.empty()});
  }
}

bool TcpRelay::copy_input(Endpoint& source, Endpoint& target) {
  boost::system::error_code error;
  if (source.input.empty() && !source.has_ended) {
    source.input.resize(kRelayBufferSize);
    source.input.resize(source.socket->receive(source.input, error));
    if (error == boost::asio::error::eof) {
      source.has_ended = true;
      return ::shutdown(target.socket->get_descriptor(), SHUT_WR) == 0;
    }
  }
  if (const ByteView input = source.input; !input.empty()) {
    source.input.erase(0, target.socket->send({&input, 1}, error));
  }
  return !error || error == boost::asio::error::would_block;
}

}  // namespace tickarena
