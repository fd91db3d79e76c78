#pragma once

#include <filesystem>
#include <set>
#include <string>

#include "base/error.hpp"

namespace tickarena::bench {

/// Silently drops every packet from or to one of `ip_addresses`, and no other, with nftables.
/// Requires enter_network_namespace().
[[nodiscard]] Result<void> set_isolated_addresses(const std::set<std::string>& ip_addresses,
                                                  const std::filesystem::path& work_directory);

}  // namespace tickarena::bench
