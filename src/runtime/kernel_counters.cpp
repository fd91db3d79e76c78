#include "runtime/kernel_counters.hpp"

#include <linux/tcp.h>
#include <netinet/in.h>
#include <sys/socket.h>

#include <array>
#include <ctime>
#include <fstream>

namespace tickarena {

ThreadTimes read_thread_times() {
  thread_local std::ifstream file("/proc/thread-self/schedstat");
  // The file's CPU time advances only with the scheduler's tick.
  int64_t coarse_cpu_time_ns = 0;
  int64_t run_queue_time_ns = 0;
  file.clear();
  file.seekg(0) >> coarse_cpu_time_ns >> run_queue_time_ns;
  timespec cpu_time{};
  clock_gettime(CLOCK_THREAD_CPUTIME_ID, &cpu_time);
  return {std::chrono::seconds(cpu_time.tv_sec) + Duration(cpu_time.tv_nsec),
          Duration(run_queue_time_ns)};
}

HostTimes read_host_times() {
  std::ifstream file("/proc/stat");
  std::string label;
  file >> label;
  std::array<uint64_t, 8> times{};
  for (uint64_t& time : times) {
    file >> time;
  }
  const auto [user, nice, system, idle, io_wait, irq, soft_irq, steal] = times;
  return {.busy_time = user + nice + system + irq + soft_irq + steal,
          .stolen_time = steal,
          .idle_time = idle + io_wait};
}

SegmentCounts read_segment_counts(int socket) {
  tcp_info info{};
  socklen_t size = sizeof(info);
  getsockopt(socket, IPPROTO_TCP, TCP_INFO, &info, &size);
  return {.total_count = info.tcpi_data_segs_out + info.tcpi_data_segs_in,
          .lost_count = info.tcpi_total_retrans + info.tcpi_rcv_ooopack};
}

}  // namespace tickarena
