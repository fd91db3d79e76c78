#include "runtime/tcp_dial.hpp"

#include <boost/asio/post.hpp>

namespace tickarena {
namespace {

constexpr Duration kConnectionAttemptDelay = 250ms;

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
  resolver.resolve(request_.address.host, [&context = context_, handler](const auto& answer) {
    boost::asio::post(context, [handler, answer] { handler(answer); });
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
  Attempt& attempt = attempts_.emplace_back(Attempt{*next, TcpSocket(context_)});
  remaining_addresses_.erase(next);
  if (!remaining_addresses_.empty()) {
    timer_.expires_after(kConnectionAttemptDelay);
    timer_.async_wait(bind_weakly([this](const boost::system::error_code& error) {
      if (!error) {
        start_attempt();
      }
    }));
  }
  const auto handler = bind_weakly(
      [this, &attempt](const boost::system::error_code& error) { finish_attempt(attempt, error); });
  const boost::asio::ip::tcp::endpoint endpoint(attempt.address, request_.address.port);
  try {
    attempt.socket.open(endpoint.protocol());
    apply_stream_options(attempt.socket.native_handle(), request_.options);
    if (!request_.options.source_ip_address.empty()) {
      const auto source = boost::asio::ip::make_address(request_.options.source_ip_address);
      if (source.is_v4() == attempt.address.is_v4()) {
        set_socket_option(attempt.socket.native_handle(), IPPROTO_IP, IP_BIND_ADDRESS_NO_PORT, 1);
        attempt.socket.bind({source, 0});
      }
    }
    attempt.socket.async_connect(endpoint, handler);
  } catch (const boost::system::system_error& error) {
    boost::asio::post(context_, [handler, code = error.code()] { handler(code); });
  }
}

void TcpDial::finish_attempt(Attempt& attempt, const boost::system::error_code& error) {
  if (!error) {
    finish(attempt.socket.release(), error);
    return;
  }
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
