#include "runtime/process_usage.hpp"

#include <fcntl.h>
#include <sched.h>
#include <sys/eventfd.h>
#include <sys/resource.h>
#include <unistd.h>

#include <algorithm>
#include <cmath>
#include <ctime>
#include <fstream>
#include <limits>

#include "base/file_descriptor.hpp"
#include "base/hash.hpp"
#include "runtime/control_group.hpp"

namespace tickarena {
namespace {

/// Makes `resource`, which identifies something on this host, unique among hosts. Returns 0 if the
/// host has no boot id.
template <typename Resource>
uint64_t hash_host_resource(const Resource& resource) {
  static const uint64_t kHostHash = [] {
    std::string boot_id;
    std::ifstream("/proc/sys/kernel/random/boot_id") >> boot_id;
    return boot_id.empty() ? 0 : hash_bytes(boot_id);
  }();
  return kHostHash == 0
             ? 0
             : hash_bytes({reinterpret_cast<const char*>(&resource), sizeof(resource)}, kHostHash);
}

}  // namespace

ProcessUsage measure_process_usage() {
  static const ControlGroup kControlGroup("/proc/self/cgroup", "/sys/fs/cgroup", "/proc/meminfo");
  cpu_set_t cores{};
  sched_getaffinity(getpid(), sizeof(cores), &cores);
  const double core_count =
      std::min<double>(std::max(1, CPU_COUNT(&cores)), kControlGroup.get_cpu_quota());
  timespec cpu_time{};
  clock_gettime(CLOCK_PROCESS_CPUTIME_ID, &cpu_time);
  timespec thread_time{};
  clock_gettime(CLOCK_THREAD_CPUTIME_ID, &thread_time);
  rlimit file_limit{};
  getrlimit(RLIMIT_NOFILE, &file_limit);
  return {
      .core_count = static_cast<uint32_t>(std::ceil(core_count)),
      .cpu_time = std::chrono::seconds(cpu_time.tv_sec) + Duration(cpu_time.tv_nsec),
      .open_file_limit = static_cast<uint32_t>(
          std::min<rlim_t>(file_limit.rlim_cur, std::numeric_limits<int32_t>::max())),
      .thread_cpu_time = std::chrono::seconds(thread_time.tv_sec) + Duration(thread_time.tv_nsec),
      .throttled_core_count = static_cast<float>(std::ceil(core_count) - core_count),
      .memory_utilization = static_cast<float>(kControlGroup.measure_memory_utilization()),
      .cpu_set_id = core_count < CPU_COUNT(&cores)
                        ? hash_host_resource(kControlGroup.get_cpu_group_id())
                        : hash_host_resource(cores),
      .memory_limit_mib = kControlGroup.get_memory_limit_mib(),
      .memory_group_id = hash_host_resource(kControlGroup.get_memory_group_id())};
}

void use_hard_open_file_limit() {
  if (rlimit limit{}; getrlimit(RLIMIT_NOFILE, &limit) == 0 && limit.rlim_cur < limit.rlim_max) {
    limit.rlim_cur = limit.rlim_max;
    setrlimit(RLIMIT_NOFILE, &limit);
  }
}

void reserve_descriptor_table() {
  constexpr uint32_t kEntryCountMax = 1 << 18;
  const uint32_t entry_count = std::min(measure_process_usage().open_file_limit, kEntryCountMax);
  const FileDescriptor source(eventfd(0, EFD_CLOEXEC));
  // The table never shrinks.
  const FileDescriptor last(fcntl(source.get(), F_DUPFD_CLOEXEC, entry_count - 1));
}

}  // namespace tickarena
