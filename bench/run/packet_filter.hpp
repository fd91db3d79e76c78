#pragma once

#include <filesystem>
#include <set>
#include <string>

#include "base/error.hpp"

namespace tickarena::bench {

/// Drops packets silently, with nftables, in a network namespace of its own. The machine's other
/// traffic and rules are out of its reach, and the rules end with the namespace's last process.
class PacketFilter {
 public:
  /// Moves this process, and so its later children, into a new network namespace that has only
  /// loopback. Must precede the creation of any thread or socket.
  static Result<PacketFilter> enter_network_namespace(std::filesystem::path work_directory);

  /// Drops every packet from or to one of `ip_addresses`, and no other.
  [[nodiscard]] Result<void> set_isolated_addresses(
      const std::set<std::string>& ip_addresses) const;

 private:
  explicit PacketFilter(std::filesystem::path work_directory)
      : work_directory_(std::move(work_directory)) {}

  std::filesystem::path work_directory_;
};

}  // namespace tickarena::bench
