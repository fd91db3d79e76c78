#include "bench/network_namespace.hpp"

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

Result<void> write_file(const std::filesystem::path& path, const std::string& content) {
  if (!(std::ofstream(path) << content << std::flush)) {
    return make_system_error("write", path);
  }
  return {};
}

Result<void> enter_network_namespace() {
  TICKARENA_RETURN_IF_ERROR(create_namespaces());
  return enable_loopback();
}

Result<void> run_network_script(std::vector<std::string> arguments, const std::string& script,
                                const std::filesystem::path& script_file) {
  TICKARENA_RETURN_IF_ERROR(write_file(script_file, script));
  arguments.push_back(script_file);
  const std::filesystem::path log_file = script_file.string() + ".log";
  const auto process = ChildProcess::spawn({.arguments = arguments, .output_file = log_file});
  TICKARENA_RETURN_IF_ERROR(process);
  std::optional<std::string> exit_cause;
  while (!(exit_cause = (*process)->poll_exit())) {
    std::this_thread::sleep_for(1ms);
  }
  if (*exit_cause != "exit code 0") {
    return make_error(ErrorCode::kIoError, "{} ended with {}; see {}", arguments.front(),
                      *exit_cause, log_file.string());
  }
  return {};
}

}  // namespace tickarena::bench
