#include "runtime/tcp_dial.hpp"

namespace tickarena {
namespace {

constexpr Duration kConnectionAttemptDelay = 250ms;

boost::system::error_code take_socket_error(int socket) {
  int error_number = 0;
  socklen_t size = sizeof(error_number);
  getsockopt(socket, SOL_SOCKET, SO_ERROR, &error_number, &size);
  return {error_number, boost::system::system_category()};
}

}  // namespace

template <typename Callback>
auto TcpDial::bind_weakly(Callback callback) {
  return [weak_dial = weak_from_this(), callback](const auto&... results) {
    if (const auto dial = weak_dial.lock(); dial && !dial->has_finished_) {
      callback(results...);
    }
  };
}

void TcpDial::start(NameResolver& resolver) {
  lookup_problem_ = fmt::format("no name server has answered for host={}", request_.address.host);
  const auto handler = bind_weakly(std::bind_front(&TcpDial::handle_answer, this));
  resolver.resolve(request_.address.host, [&reactor = reactor_, handler](const auto& answer) {
    reactor.post([handler, answer] { handler(answer); });
  });
}

void TcpDial::handle_answer(const Result<IpAddresses>& answer) {
  if (!answer) {
    lookup_problem_ = answer.error().message;
    finish(-1, boost::asio::error::host_not_found);
    return;
  }
  lookup_problem_.clear();
  remaining_addresses_ = *answer;
  start_attempt();
}

void TcpDial::start_attempt() {
  if (remaining_addresses_.empty()) {
    return;
  }
  auto next = std::ranges::find_if(remaining_addresses_, [&](const auto& address) {
    return attempts_.empty() || address.is_v4() != attempts_.back().address.is_v4();
  });
  if (next == remaining_addresses_.end()) {
    next = remaining_addresses_.begin();
  }
  Attempt& attempt = attempts_.emplace_back();
  attempt.address = *next;
  remaining_addresses_.erase(next);
  if (!remaining_addresses_.empty()) {
    reactor_.post_at(std::chrono::steady_clock::now() + kConnectionAttemptDelay,
                     bind_weakly([this, &attempt] {
                       if (&attempt == &attempts_.back()) {
                         start_attempt();
                       }
                     }));
  }
  if (const boost::system::error_code error = connect_socket(attempt)) {
    reactor_.post(bind_weakly([this, &attempt, error] { finish_attempt(attempt, error); }));
  }
}

boost::system::error_code TcpDial::connect_socket(Attempt& attempt) {
  const boost::asio::ip::tcp::endpoint endpoint(attempt.address, request_.address.port);
  const int socket = open_socket(endpoint);
  if (socket < 0) {
    return get_last_system_error();
  }
  attempt.socket.emplace(reactor_, socket, bind_weakly([this, &attempt, socket](Reactor::Events) {
                           finish_attempt(attempt, take_socket_error(socket));
                         }));
  apply_stream_options(socket, request_.options);
  if (!request_.options.source_ip_address.empty()) {
    boost::system::error_code error;
    const boost::asio::ip::tcp::endpoint source(
        boost::asio::ip::make_address(request_.options.source_ip_address, error), 0);
    if (error) {
      return error;
    }
    set_socket_option(socket, IPPROTO_IP, IP_BIND_ADDRESS_NO_PORT, 1);
    if (source.protocol() == endpoint.protocol() &&
        ::bind(socket, source.data(), source.size()) != 0) {
      return get_last_system_error();
    }
  }
  if (::connect(socket, endpoint.data(), endpoint.size()) != 0 && errno != EINPROGRESS) {
    return get_last_system_error();
  }
  if (!attempt.socket->select_events({.room = true})) {
    return boost::asio::error::no_memory;
  }
  return {};
}

void TcpDial::finish_attempt(Attempt& attempt, const boost::system::error_code& error) {
  if (!error) {
    finish(attempt.socket->release_descriptor(), error);
    return;
  }
  attempt.socket.reset();
  attempt.error = error;
  start_attempt();
  if (std::ranges::all_of(attempts_, [](const Attempt& other) { return other.error.failed(); })) {
    finish(-1, error);
  }
}

void TcpDial::finish(int descriptor, const boost::system::error_code& error) {
  has_finished_ = true;
  request_.on_finished(descriptor, error);
}

std::string TcpDial::describe_problem() const {
  std::string text = lookup_problem_;
  for (const Attempt& attempt : attempts_) {
    text += fmt::format("{}{}: {}", text.empty() ? "" : "; ", attempt.address.to_string(),
                        attempt.error ? attempt.error.message() : "No answer");
  }
  return text;
}

}  // namespace tickarena
