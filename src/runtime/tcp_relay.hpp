#pragma once

#include <array>
#include <memory>
#include <optional>

#include "runtime/tcp_dial.hpp"

namespace tickarena {

/// Copies bytes between an accepted connection and a new one to `address`.
class TcpRelay {
 public:
  TcpRelay(Reactor& reactor, NameResolver& resolver, FileDescriptor client, HostAndPort address,
           const std::string& source_ip_address);

  /// True once both directions have ended, or after a failure or timeout.
  [[nodiscard]] bool has_finished(Instant now) const { return now >= deadline_; }
  /// When it began or last copied input. One that has ended or failed has the earliest time.
  [[nodiscard]] Instant get_activity_time() const {
    return deadline_ == Instant{} ? Instant{} : activity_time_;
  }

 private:
  struct Endpoint {
    std::optional<Reactor::Socket> socket;
    /// Read from `socket`, and not yet written to the other endpoint.
    Bytes input;
    bool has_ended = false;
  };

  void start_copying(int server_descriptor);
  void copy_input();
  /// Returns false after a failure.
  static bool copy_input(Endpoint& source, Endpoint& target);

  Reactor& reactor_;
  /// Until the dial has finished.
  FileDescriptor client_;
  std::shared_ptr<TcpDial> dial_;
  std::array<Endpoint, 2> endpoints_;
  Instant activity_time_;
  Instant deadline_;
};

}  // namespace tickarena
