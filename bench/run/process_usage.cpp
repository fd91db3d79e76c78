#include "bench/process_usage.hpp"

#include <fmt/core.h>
#include <sched.h>
#include <sys/resource.h>
#include <unistd.h>

#include <algorithm>
#include <ctime>
#include <fstream>

namespace tickarena::bench {

std::optional<ProcessSample> sample_process(pid_t process_id) {
  clockid_t clock_id{};
  timespec cpu_time{};
  double virtual_page_count = 0;
  double resident_page_count = 0;
  std::ifstream memory(fmt::format("/proc/{}/statm", process_id));
  if (clock_getcpuclockid(process_id, &clock_id) != 0 || clock_gettime(clock_id, &cpu_time) != 0 ||
      !(memory >> virtual_page_count >> resident_page_count)) {
    return std::nullopt;
  }
  return ProcessSample{
      .cpu_s = static_cast<double>(cpu_time.tv_sec) + 1e-9 * static_cast<double>(cpu_time.tv_nsec),
      .rss_mib = resident_page_count * getpagesize() / (1 << 20)};
}

std::vector<int> get_available_cpus() {
  cpu_set_t set;
  if (sched_getaffinity(0, sizeof(set), &set) != 0) {
    return {0};
  }
  std::vector<int> cpus;
  for (int cpu = 0; cpu < CPU_SETSIZE; ++cpu) {
    if (CPU_ISSET(cpu, &set)) {
      cpus.push_back(cpu);
    }
  }
  return cpus;
}

uint32_t get_open_file_limit() {
  rlimit limit{};
  getrlimit(RLIMIT_NOFILE, &limit);
  return std::min<rlim_t>(limit.rlim_max, UINT32_MAX);
}

}  // namespace tickarena::bench
