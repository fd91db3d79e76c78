#pragma once

#include <filesystem>
#include <map>
#include <memory>
#include <mutex>
#include <thread>

#include "base/bytes.hpp"
#include "base/file_descriptor.hpp"
#include "bench/link_model.hpp"

namespace tickarena::bench {

/// Gives clients of one generator process a link of their own, under the kernel's TCP.
///
/// Each client has an address in 127.128.0.0/9. Routing rules send its packets, and those to it,
/// into a TUN device. A thread delays or drops them there and writes them back for local delivery.
class LinkEmulator {
 public:
  /// Call once after enter_network_namespace(), before any process of the run calls create().
  static Result<void> prepare_namespace(const std::filesystem::path& work_directory);
  static Result<std::unique_ptr<LinkEmulator>> create(size_t shard_index,
                                                      const std::filesystem::path& work_directory);

  LinkEmulator(FileDescriptor device, uint32_t first_address);

  /// Returns the source IP address for the connections of a new client. The addresses wrap around
  /// after more clients than a process can have sockets.
  std::string add_client(const ClientLink& link, uint64_t seed);

 private:
  struct ClientPath {
    LinkModel uplink;
    LinkModel downlink;
  };

  void forward_packets(const std::stop_token& stop_token);
  std::optional<Instant> transmit_packet(Instant now, ByteView packet);

  const FileDescriptor device_;
  const uint32_t first_address_;
  uint32_t client_count_ = 0;
  std::mutex mutex_;
  std::map<uint32_t, ClientPath> paths_by_address_;
  std::jthread thread_;
};

}  // namespace tickarena::bench
