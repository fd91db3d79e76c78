#pragma once

#include <list>
#include <optional>

#include "base/address.hpp"
#include "runtime/name_resolver.hpp"
#include "runtime/reactor.hpp"
#include "runtime/socket_support.hpp"

namespace tickarena {

/// Establishes one TCP connection. It races the addresses of a host as in RFC 8305: the families
/// alternate, and an attempt starts when the previous one has failed or is 250 ms old. The owner
/// supplies the timeout: destruction cancels the dial.
class TcpDial : public std::enable_shared_from_this<TcpDial> {
 public:
  struct Request {
    HostAndPort address;
    /// Its source address applies to the attempts in its own family.
    StreamOptions options;
    /// Receives the connected descriptor, which it then owns, or the error of the last attempt.
    std::function<void(int descriptor, const boost::system::error_code&)> on_finished;
  };

  TcpDial(Reactor& reactor, Request request) : reactor_(reactor), request_(std::move(request)) {}

  /// Never finishes during this call.
  void start(NameResolver& resolver);
  /// Says what the dial waits for, or why it failed.
  [[nodiscard]] std::string describe_problem() const;

 private:
  struct Attempt {
    boost::asio::ip::address address;
    std::optional<Reactor::Socket> socket;
    boost::system::error_code error;
  };

  void handle_answer(const Result<IpAddresses>& answer);
  void start_attempt();
  boost::system::error_code connect_socket(Attempt& attempt);
  void finish_attempt(Attempt& attempt, const boost::system::error_code& error);
  /// Returns a handler that calls `callback` unless the dial has finished or was destroyed.
  template <typename Callback>
  auto bind_weakly(Callback callback);
  void finish(int descriptor, const boost::system::error_code& error);

  Reactor& reactor_;
  const Request request_;
  std::string lookup_problem_;
  IpAddresses remaining_addresses_;
  std::list<Attempt> attempts_;
  bool has_finished_ = false;
};

}  // namespace tickarena
