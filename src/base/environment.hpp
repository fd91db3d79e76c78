#pragma once

#include <chrono>
#include <cstdint>
#include <functional>
#include <span>
#include <string>

#include "base/bytes.hpp"
#include "base/error.hpp"
#include "base/file_system.hpp"
#include "base/ids.hpp"
#include "base/time.hpp"

namespace tickarena {

struct Metrics;

/// One TCP connection. Never reused within an Environment.
using StreamId = StrongId<struct StreamIdTag, uint64_t>;
/// The IPv4 address of a client, or the first 64 bits of its IPv6 address. A school has few.
using ClientNetworkId = StrongId<struct ClientNetworkIdTag, uint64_t>;

inline constexpr size_t kRuntimeMemoryBytes = size_t{128} << 10;

using Task = std::function<void()>;

enum class CloseReason {
  /// The remote host closed, reset or refused the connection. Its process has probably exited.
  kClosedByPeer,
  /// A timeout, a protocol error or a local failure.
  kFailed,
};

struct StreamOptions {
  /// Uses the environment's TLS configuration. Handlers see plaintext, after the handshake.
  bool uses_tls = false;
  /// As `uses_tls`, but with the node's certificate: each end must present one from the cluster's
  /// certificate authority (CA). The caller checks get_peer_name(); the host is not verified.
  bool uses_mutual_tls = false;
  /// Bounds the unsent bytes that the kernel holds for the stream; 0 keeps the system default.
  size_t send_buffer_bytes = 0;
  /// Bounds the unread bytes that the kernel holds for the stream; 0 keeps the system default.
  size_t receive_buffer_bytes = 0;
  /// For listen(): bounds the input of a stream in one iteration of the event loop.
  uint32_t read_size_max = 256 << 10;
  /// For listen(): lets other event loops of the process accept on the same address.
  bool shares_address = false;
  /// With `shares_address`: another loop already listens. Otherwise the address must be free.
  bool joins_listener = false;
  /// For connect(): if not empty, the local IP address instead of the process's.
  std::string source_ip_address;
};

class StreamHandler {
 public:
  virtual ~StreamHandler() = default;

  /// The stream was accepted, or connect() succeeded.
  virtual void on_stream_opened(StreamId stream_id) = 0;
  /// Announces input, so that the cache misses of these streams overlap. Some may be unknown.
  virtual void prefetch_input(std::span<const StreamId> /*stream_ids*/) {}
  /// `data` is valid during the call only.
  virtual void on_stream_data(StreamId stream_id, ByteView data) = 0;
  /// Follows a write() that did not accept all its bytes, once the stream has room.
  virtual void on_stream_writable(StreamId stream_id) = 0;
  /// The stream ended or connect() failed. Not called after Environment::close().
  virtual void on_stream_closed(StreamId stream_id, CloseReason reason) = 0;
};

/// The timer and flush hook of a core.
class Poller {
 public:
  virtual ~Poller() = default;

  /// Called after every batch of inputs, and no later than the returned deadline (kNever for
  /// none). A deadline that has passed yields to pending inputs and then polls again. It runs
  /// thousands of times per second, so it must be cheap when nothing is due.
  virtual Instant poll() = 0;
};

enum class TaskQueue {
  /// One thread, in submission order: WAL writes and syncs.
  kLog,
  /// One thread, in submission order: all other file access.
  kDisk,
  /// One thread per core, earliest deadline first: short computation that a live tick waits for.
  kLive,
  /// As kLive, for long tasks. It has threads of its own, which yield the
  /// CPU to those of kLive, so that no short task waits for a long one.
  kHeavy,
  /// A few low-priority threads, earliest deadline first: catch-up, replay and compression.
  kBackground,
};

struct ProcessUsage {
  /// The cores on which the process may run or, if lower, its CPU quota rounded up.
  uint32_t core_count = 1;
  /// Consumed by all threads since the process started.
  Duration cpu_time{};
  /// The number of files and streams that the process may have open.
  uint32_t open_file_limit = 0;
  /// Consumed by the calling thread.
  Duration thread_cpu_time{};
  /// The part of `core_count` that exceeds the CPU quota; below 1.
  float throttled_core_count = 0;
  /// The share of `memory_limit_mib` that all processes under that limit use.
  float memory_utilization = 0;
  /// Equal for the processes of one host that have the same cores or, if that is lower, share one
  /// CPU quota; 0 if unknown.
  uint64_t cpu_set_id = 0;
  /// Of the control group or, if lower, the host's memory; 0 if unknown.
  uint32_t memory_limit_mib = 0;
  /// Equal for the processes that share that limit; 0 if unknown.
  uint64_t memory_group_id = 0;
};

/// Of the calling thread, since it started.
struct ThreadTimes {
  Duration cpu_time{};
  /// Spent runnable, while other threads had the CPUs.
  Duration run_queue_time{};
};

/// Of all CPUs of the host, since its boot, in the kernel's unit.
struct HostTimes {
  /// Includes `stolen_time`.
  uint64_t busy_time = 0;
  uint64_t stolen_time = 0;
  uint64_t idle_time = 0;
};

/// The TCP data segments of a stream, in both directions. The counts wrap around.
struct SegmentCounts {
  uint32_t total_count = 0;
  /// Retransmitted, or received out of order.
  uint32_t lost_count = 0;
};

/// One event loop: everything that a core may use of the outside world. Production runs cores on
/// sockets, threads and files (src/runtime); tests run them on a seeded simulation
/// (tests/support).
///
/// All callbacks run on the loop's thread and never from inside a call to this interface. Only
/// post(), request_poll_at() and get_time() may be called from other threads. The loop and its task
/// queues stop before its cores are destroyed, so callbacks may capture any object that lives as
/// long as the node.
class Environment {
 public:
  virtual ~Environment() = default;

  [[nodiscard]] virtual Instant get_time() const = 0;
  /// For token expiry and displayed dates only: it may be wrong and may jump.
  [[nodiscard]] virtual std::chrono::sys_seconds get_wall_time() const = 0;
  /// Cryptographically random in production.
  virtual uint64_t generate_random() = 0;
  [[nodiscard]] virtual ProcessUsage get_process_usage() const = 0;
  [[nodiscard]] virtual ThreadTimes get_thread_times() const { return {}; }
  [[nodiscard]] virtual HostTimes get_host_times() const { return {}; }

  /// Pollers run in reverse order of addition: a layer that was constructed earlier, such as a
  /// transport, flushes what the layers above it produced in the same iteration.
  virtual void add_poller(Poller& poller) = 0;

  /// Addresses have the form "host:port".
  virtual Result<void> listen(const std::string& address, const StreamOptions& options,
                              StreamHandler& handler) = 0;
  virtual StreamId connect(const std::string& address, const StreamOptions& options,
                           StreamHandler& handler) = 0;
  /// Says what a pending connect() waits for or, during on_stream_closed(), why it failed. Empty if
  /// the stream has opened or the cause is unknown.
  [[nodiscard]] virtual std::string get_connect_problem(StreamId /*stream_id*/) { return {}; }
  /// Writes a prefix of `buffers` with one system call, without blocking, and returns its size.
  /// After a short write the caller continues with the remaining bytes. Returns 0 on a stream
  /// that has ended.
  virtual size_t write(StreamId stream_id, std::span<const ByteView> buffers) = 0;
  /// Announces writes, so that the cache misses of these streams overlap.
  virtual void prefetch_writes(std::span<const StreamId> /*stream_ids*/) {}
  /// Until end_write_batch(), write() may accept its bytes and make the system call later, so that
  /// the caller's code and the kernel's each stay in the CPU's caches. Both calls belong to one
  /// callback of the loop.
  virtual void begin_write_batch() {}
  virtual void end_write_batch() {}
  /// Closes the stream; bytes that write() accepted are still sent.
  virtual void close(StreamId stream_id) = 0;
  /// Delivers the stream's later events to `handler`.
  virtual void set_stream_handler(StreamId stream_id, StreamHandler& handler) = 0;
  /// While `is_reading` is false, neither data nor the end of the stream is read, so the peer's
  /// writes fall short once the buffers between the two are full.
  virtual void set_reading(StreamId stream_id, bool is_reading) = 0;
  /// Returns the common name of the verified certificate of the stream's other end, or an empty
  /// string if it has none.
  [[nodiscard]] virtual std::string get_peer_name(StreamId stream_id) = 0;
  [[nodiscard]] virtual SegmentCounts get_segment_counts(StreamId /*stream_id*/) { return {}; }
  /// Leaves at least `interval` between two accepts on an address. Further clients wait.
  virtual void set_accept_interval(Duration /*interval*/) {}
  /// Returns 0 if the stream has ended or the environment has no addresses.
  [[nodiscard]] virtual ClientNetworkId get_client_network(StreamId /*stream_id*/) { return {}; }
  /// Lets clients from that network go first while clients wait for a TLS handshake or for the
  /// accept interval, on all loops of the process.
  virtual void prioritize_network(ClientNetworkId /*network_id*/) {}

  /// Runs `task` on this loop's thread, in posting order.
  virtual void post(Task task) = 0;
  /// Runs the pollers at `deadline` or earlier. Unlike post(), it need not wake the loop now.
  virtual void request_poll_at(Instant /*deadline*/) {
    post([] {});
  }
  /// Runs `work` on `queue`, then `completion` (if not empty) on this loop's thread. `deadline`
  /// orders the kLive, kHeavy and kBackground queues.
  virtual void run_task(TaskQueue queue, Instant deadline, Task work, Task completion) = 0;

  virtual FileSystem& get_file_system() = 0;
  /// Returns kRuntimeMemoryBytes that the node's next process on this host finds unchanged, and
  /// that are zero after a reboot. Empty if the node has none.
  virtual std::span<char> get_runtime_memory() = 0;
  /// See base/metrics.hpp. Only this loop's thread may record into the result.
  virtual Metrics& get_metrics() = 0;
};

}  // namespace tickarena
