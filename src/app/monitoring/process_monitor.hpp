#pragma once

#include <condition_variable>
#include <map>
#include <mutex>
#include <set>
#include <thread>

#include "app/monitoring/metric_writer.hpp"
#include "base/node_config.hpp"

namespace tickarena {

/// Measures the process and its host: memory, files, disk space and certificates. It samples on its
/// own thread, so that a scrape makes no system call that can block the event loop.
class ProcessMonitor {
 public:
  explicit ProcessMonitor(NodeConfig config);

  /// Reads the certificate files. Call it whenever the node has loaded them. Thread-safe.
  void read_certificates();
  /// Logs a warning for each limit of the host that will hurt the node.
  void report_limits() const;
  void write_metrics(MetricWriter& writer) const;
  /// Of the data directory's file system; 0 without one.
  [[nodiscard]] uint32_t get_disk_used_percent() const;
  /// 0 only without a data directory.
  [[nodiscard]] uint64_t get_disk_available_bytes() const;

 private:
  struct Sample {
    uint64_t open_file_count = 0;
    uint64_t resident_bytes = 0;
    uint64_t disk_available_bytes = 0;
    uint64_t disk_capacity_bytes = 0;
  };

  [[nodiscard]] Sample take_sample() const;
  void run_sampling(const std::stop_token& stop_token);

  const NodeConfig config_;
  const std::chrono::system_clock::time_point start_time_ = std::chrono::system_clock::now();
  /// Never held during a system call.
  mutable std::mutex mutex_;
  std::condition_variable_any stop_condition_;
  Sample sample_;
  /// By configuration key.
  std::map<std::string, std::set<std::chrono::sys_seconds>> certificate_expiries_;
  std::jthread thread_;
};

}  // namespace tickarena
