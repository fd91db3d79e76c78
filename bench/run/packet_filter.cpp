#include "bench/packet_filter.hpp"

#include <fmt/format.h>
#include <net/if.h>
#include <sched.h>
#include <sys/ioctl.h>
#include <sys/socket.h>
#include <unistd.h>

#include <cstring>
#include <fstream>
#include <thread>

#include "app/local_cluster/child_process.hpp"
#include "base/text_file.hpp"
#include "base/time.hpp"

namespace tickarena::bench {
namespace {

constexpr const char* kNftExecutable = "/usr/sbin/nft";

Result<void> write_file(const std::filesystem::path& path, const std::string& content) {
  if (!(std::ofstream(path) << content << std::flush)) {
    return make_system_error("write", path);
  }
  return {};
}

/// A user other than root owns a network namespace through a user namespace.
Result<void> create_namespaces() {
  const uid_t user_id = geteuid();
  const gid_t group_id = getegid();
  if (unshare(user_id == 0 ? CLONE_NEWNET : CLONE_NEWNET | CLONE_NEWUSER) != 0) {
    return make_system_error("create", "the network namespace that action=partition needs");
  }
  if (user_id == 0) {
    return {};
  }
  TICKARENA_RETURN_IF_ERROR(write_file("/proc/self/setgroups", "deny"));
  TICKARENA_RETURN_IF_ERROR(write_file("/proc/self/uid_map", fmt::format("0 {} 1", user_id)));
  return write_file("/proc/self/gid_map", fmt::format("0 {} 1", group_id));
}

Result<void> enable_loopback() {
  const FileDescriptor control(socket(AF_INET, SOCK_DGRAM | SOCK_CLOEXEC, 0));
  ifreq request{};
  std::memcpy(request.ifr_name, "lo", sizeof("lo"));
  request.ifr_flags = IFF_UP | IFF_LOOPBACK | IFF_RUNNING;
  if (!control.is_open() || ioctl(control.get(), SIOCSIFFLAGS, &request) != 0) {
    return make_system_error("enable", "loopback in the network namespace");
  }
  return {};
}

}  // namespace

Result<PacketFilter> PacketFilter::enter_network_namespace(std::filesystem::path work_directory) {
  TICKARENA_RETURN_IF_ERROR(create_namespaces());
  TICKARENA_RETURN_IF_ERROR(enable_loopback());
  PacketFilter filter(std::move(work_directory));
  // A missing tool or kernel module is reported before the run instead of during it.
  TICKARENA_RETURN_IF_ERROR(filter.set_isolated_addresses({}));
  return filter;
}

Result<void> PacketFilter::set_isolated_addresses(const std::set<std::string>& ip_addresses) const {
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
  const std::filesystem::path rules_file = work_directory_ / "nft.rules";
  const std::filesystem::path log_file = work_directory_ / "nft.log";
  TICKARENA_RETURN_IF_ERROR(write_file(rules_file, rules));
  const auto process = ChildProcess::spawn(
      {.arguments = {kNftExecutable, "--file", rules_file}, .output_file = log_file});
  TICKARENA_RETURN_IF_ERROR(process);
  std::optional<std::string> exit_cause;
  while (!(exit_cause = (*process)->poll_exit())) {
    std::this_thread::sleep_for(1ms);
  }
  if (*exit_cause != "exit code 0") {
    return make_error(ErrorCode::kIoError, "nft ended with {}; see {}", *exit_cause,
                      log_file.string());
  }
  return {};
}

}  // namespace tickarena::bench
