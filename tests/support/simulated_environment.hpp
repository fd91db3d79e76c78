#pragma once

#include <vector>

#include "base/environment.hpp"
#include "base/metrics.hpp"

namespace tickarena {

class Simulation;
class SimulatedMachine;

/// One event loop of a simulated process. StreamOptions::uses_tls is ignored.
class SimulatedEnvironment final : public Environment {
 public:
  SimulatedEnvironment(Simulation& simulation, SimulatedMachine& machine)
      : simulation_(simulation), machine_(machine) {}

  [[nodiscard]] Instant get_time() const override;
  [[nodiscard]] std::chrono::sys_seconds get_wall_time() const override;
  uint64_t generate_random() override;
  [[nodiscard]] ProcessUsage get_process_usage() const override;
  [[nodiscard]] HostTimes get_host_times() const override { return host_times_; }
  void add_poller(Poller& poller) override;
  Result<void> listen(const std::string& address, const StreamOptions& options,
                      StreamHandler& handler) override;
  StreamId connect(const std::string& address, const StreamOptions& options,
                   StreamHandler& handler) override;
  size_t write(StreamId stream_id, std::span<const ByteView> buffers) override;
  void set_stream_handler(StreamId stream_id, StreamHandler& handler) override;
  void set_reading(StreamId stream_id, bool is_reading) override;
  /// Simulated streams have no certificates.
  std::string get_peer_name(StreamId /*stream_id*/) override { return {}; }
  SegmentCounts get_segment_counts(StreamId stream_id) override;
  void close(StreamId stream_id) override;
  void post(Task task) override;
  void run_task(TaskQueue queue, Instant deadline, Task work, Task completion) override;
  FileSystem& get_file_system() override;
  std::span<char> get_runtime_memory() override;
  Metrics& get_metrics() override { return metrics_; }

  void set_process_usage(const ProcessUsage& usage) { process_usage_ = usage; }
  void set_host_times(const HostTimes& times) { host_times_ = times; }
  void post_after(Duration delay, Task task);
  void request_poll();
  [[nodiscard]] const std::string& get_host() const;

 private:
  void run_pollers();

  Simulation& simulation_;
  SimulatedMachine& machine_;
  std::vector<Poller*> pollers_;
  Metrics metrics_;
  ProcessUsage process_usage_{.core_count = 2, .cpu_time = 0s, .open_file_limit = 20'000};
  HostTimes host_times_;
  bool is_poll_requested_ = false;
  /// The earliest scheduled timer event.
  Instant timer_deadline_ = kNever;
};

}  // namespace tickarena
