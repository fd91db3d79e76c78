#include "bench/packet_filter.hpp"

#include <fmt/format.h>

#include "bench/network_namespace.hpp"

namespace tickarena::bench {

Result<void> set_isolated_addresses(const std::set<std::string>& ip_addresses,
                                    const std::filesystem::path& work_directory) {
  // The rules act on input, because the sender would be told of a packet dropped on output.
  std::string rules =
      "add table ip tickarena\n"
      "add chain ip tickarena input { type filter hook input priority 0; }\n"
      "flush chain ip tickarena input\n";
  for (const std::string& address : ip_addresses) {
    rules += fmt::format(
        "add rule ip tickarena input ip saddr {0} drop\n"
        "add rule ip tickarena input ip daddr {0} drop\n",
        address);
  }
  return run_network_script({"/usr/sbin/nft", "--file"}, rules, work_directory / "nft.rules");
}

}  // namespace tickarena::bench
