#include "bench/link_emulator.hpp"

#include <fcntl.h>
#include <linux/if_tun.h>
#include <net/if.h>
#include <netinet/ip.h>
#include <sys/ioctl.h>

#include <cstring>

#include "base/text_file.hpp"
#include "bench/network_namespace.hpp"

namespace tickarena::bench {
namespace {

constexpr const char* kIpExecutable = "/sbin/ip";
/// 127.128.0.0, in blocks of one /17 per generator process.
constexpr uint32_t kFirstClientAddress = 0x7F800000;
constexpr uint32_t kAddressesPerShard = 1 << 15;
constexpr size_t kLinkShardCountMax = 255;
/// The thread polls, because a server would otherwise pay for waking it with each packet.
constexpr Duration kDevicePollInterval = 50us;

std::string format_ip_address(uint32_t address) {
  return fmt::format("{}.{}.{}.{}", address >> 24, (address >> 16) & 255, (address >> 8) & 255,
                     address & 255);
}

}  // namespace

Result<void> LinkEmulator::prepare_namespace(const std::filesystem::path& work_directory) {
  for (const auto& [name, value] : {std::pair{"all/route_localnet", "1"},
                                    {"all/accept_local", "1"},
                                    {"all/rp_filter", "0"},
                                    {"default/rp_filter", "0"}}) {
    TICKARENA_RETURN_IF_ERROR(write_file(fmt::format("/proc/sys/net/ipv4/conf/{}", name), value));
  }
  return run_network_script({kIpExecutable, "-batch"},
                            "rule add priority 2 table local\nrule delete priority 0\n",
                            work_directory / "links.rules");
}

Result<std::unique_ptr<LinkEmulator>> LinkEmulator::create(
    size_t shard_index, const std::filesystem::path& work_directory) {
  if (shard_index >= kLinkShardCountMax) {
    return make_error(ErrorCode::kLimitExceeded, "link needs shard_index={} to be below {}",
                      shard_index, kLinkShardCountMax);
  }
  const std::string name = fmt::format("link{}", shard_index);
  FileDescriptor device(open("/dev/net/tun", O_RDWR | O_NONBLOCK | O_CLOEXEC));
  ifreq request{};
  name.copy(request.ifr_name, IFNAMSIZ - 1);
  request.ifr_flags = IFF_TUN | IFF_NO_PI;
  if (!device.is_open() || ioctl(device.get(), TUNSETIFF, &request) != 0) {
    return make_system_error("create", "the TUN device that link needs");
  }
  const uint32_t first_address = kFirstClientAddress + shard_index * kAddressesPerShard;
  // "iif lo" selects packets from local sockets, and so not those that the thread writes back.
  const std::string script = fmt::format(
      "link set dev {0} up txqueuelen 10000\n"
      "route add default dev {0} table {1}\n"
      "rule add priority 1 from {2}/17 iif lo table {1}\n"
      "rule add priority 1 to {2}/17 iif lo table {1}\n",
      name, 1000 + shard_index, format_ip_address(first_address));
  TICKARENA_RETURN_IF_ERROR(
      run_network_script({kIpExecutable, "-batch"}, script, work_directory / (name + ".rules")));
  return std::make_unique<LinkEmulator>(std::move(device), first_address);
}

LinkEmulator::LinkEmulator(FileDescriptor device, uint32_t first_address)
    : device_(std::move(device)),
      first_address_(first_address),
      thread_(std::bind_front(&LinkEmulator::forward_packets, this)) {}

std::string LinkEmulator::add_client(const ClientLink& link, uint64_t seed) {
  const uint32_t address = first_address_ + client_count_++ % kAddressesPerShard;
  const Instant now = std::chrono::steady_clock::now();
  const std::scoped_lock lock(mutex_);
  paths_by_address_.insert_or_assign(address,
                                     ClientPath{{link, seed, now}, {link, mix_bits(seed), now}});
  return format_ip_address(address);
}

void LinkEmulator::forward_packets(const std::stop_token& stop_token) {
  std::multimap<Instant, Bytes> packets;
  std::array<char, 2048> buffer{};
  while (!stop_token.stop_requested()) {
    const ssize_t size = read(device_.get(), buffer.data(), buffer.size());
    const Instant now = std::chrono::steady_clock::now();
    const ByteView packet(buffer.data(), std::max<ssize_t>(size, 0));
    if (const std::optional<Instant> arrival_time = transmit_packet(now, packet)) {
      packets.emplace(*arrival_time, packet);
    }
    while (!packets.empty() && packets.begin()->first <= now) {
      const auto entry = packets.extract(packets.begin());
      // A failure is one more lost packet.
      std::ignore = write(device_.get(), entry.mapped().data(), entry.mapped().size());
    }
    if (size <= 0) {
      std::this_thread::sleep_for(kDevicePollInterval);
    }
  }
}

std::optional<Instant> LinkEmulator::transmit_packet(Instant now, ByteView packet) {
  iphdr header{};
  packet.copy(reinterpret_cast<char*>(&header), sizeof(header));
  if (header.version != IPVERSION) {
    return std::nullopt;
  }
  const std::scoped_lock lock(mutex_);
  if (const auto path = paths_by_address_.find(ntohl(header.saddr));
      path != paths_by_address_.end()) {
    return path->second.uplink.transmit_packet(now, packet.size());
  }
  const auto path = paths_by_address_.find(ntohl(header.daddr));
  return path == paths_by_address_.end()
             ? std::nullopt
             : path->second.downlink.transmit_packet(now, packet.size());
}

}  // namespace tickarena::bench
