#pragma once

#include <array>
#include <atomic>

#include "base/metrics.hpp"
#include "runtime/kernel_counters.hpp"
#include "runtime/socket_streams.hpp"
#include "runtime/socket_support.hpp"
#include "runtime/task_pool.hpp"

namespace tickarena {

/// An Environment on one Reactor. An iteration handles the inputs that are ready, admits new
/// connections for a bounded time, and then runs the pollers.
class EventLoop final : public Environment {
 public:
  /// `file_system` may be null.
  EventLoop(const RuntimeOptions& options, const TlsContext& tls_context, NameResolver& resolver,
            PriorityNetworks& priority_networks, TaskQueues& task_queues, FileSystem* file_system);

  /// Runs on the calling thread until stop() or `deadline`, or until `is_done` (if not empty)
  /// returns true, in which case the result is true.
  bool run(const std::function<bool()>& is_done, Instant deadline);
  /// Final and thread-safe.
  void stop();

  [[nodiscard]] Instant get_time() const override { return std::chrono::steady_clock::now(); }
  [[nodiscard]] std::chrono::sys_seconds get_wall_time() const override;
  uint64_t generate_random() override;
  [[nodiscard]] ProcessUsage get_process_usage() const override;
  [[nodiscard]] ThreadTimes get_thread_times() const override { return read_thread_times(); }
  [[nodiscard]] HostTimes get_host_times() const override { return read_host_times(); }
  void add_poller(Poller& poller) override { pollers_.push_back(&poller); }

  Result<void> listen(const std::string& address, const StreamOptions& options,
                      StreamHandler& handler) override {
    return streams_.listen(address, options, handler);
  }
  StreamId connect(const std::string& address, const StreamOptions& options,
                   StreamHandler& handler) override {
    return streams_.connect(address, options, handler);
  }
  size_t write(StreamId stream_id, std::span<const ByteView> buffers) override {
    return streams_.write(stream_id, buffers);
  }
  void prefetch_writes(std::span<const StreamId> stream_ids) override {
    streams_.prefetch_writes(stream_ids);
  }
  void begin_write_batch() override { streams_.begin_write_batch(); }
  void end_write_batch() override { streams_.end_write_batch(); }
  void close(StreamId stream_id) override { streams_.close(stream_id); }
  void set_stream_handler(StreamId stream_id, StreamHandler& handler) override {
    streams_.set_handler(stream_id, handler);
  }
  void set_reading(StreamId stream_id, bool is_reading) override {
    streams_.set_reading(stream_id, is_reading);
  }
  std::string get_peer_name(StreamId stream_id) override {
    return streams_.get_peer_name(stream_id);
  }
  SegmentCounts get_segment_counts(StreamId stream_id) override {
    return read_segment_counts(streams_.get_descriptor(stream_id));
  }
  std::string get_connect_problem(StreamId stream_id) override {
    return streams_.get_connect_problem(stream_id);
  }
  void set_accept_interval(Duration interval) override { streams_.set_accept_interval(interval); }
  ClientNetworkId get_client_network(StreamId stream_id) override {
    return read_client_network(streams_.get_descriptor(stream_id));
  }
  void prioritize_network(ClientNetworkId network_id) override {
    streams_.prioritize_network(network_id);
  }

  void post(Task task) override { reactor_.post(std::move(task)); }
  void request_poll_at(Instant deadline) override { reactor_.wake_at(deadline); }
  void run_task(TaskQueue queue, Instant deadline, Task work, Task completion) override;
  FileSystem& get_file_system() override;
  std::span<char> get_runtime_memory() override { return runtime_memory_; }
  Metrics& get_metrics() override { return metrics_; }

 private:
  /// Returns when they must run again.
  Instant run_pollers();
  /// Handles at least one event or task, unless a signal interrupts the wait.
  void wait_for_input(Instant deadline);

  const Duration input_poll_interval_;
  TaskQueues& task_queues_;
  FileSystem* const file_system_;
  const std::span<char> runtime_memory_;
  Reactor reactor_;
  SocketStreams streams_;
  std::vector<Poller*> pollers_;
  Metrics metrics_;
  std::atomic<bool> is_stopped_ = false;

  std::array<uint64_t, 64> random_values_{};
  size_t random_value_count_ = 0;
};

}  // namespace tickarena
