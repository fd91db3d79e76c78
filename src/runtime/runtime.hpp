#pragma once

#include <chrono>
#include <functional>
#include <memory>
#include <string>
#include <vector>

#include "base/environment.hpp"

namespace tickarena {

/// Paths of PEM files, for streams with StreamOptions::uses_mutual_tls. All or none are set.
struct MutualTlsOptions {
  /// One or more CA certificates. No other issuer is trusted.
  std::string ca_file;
  std::string certificate_file;
  std::string private_key_file;
  /// If not empty, `certificate_file` must have this common name and be valid under `ca_file`.
  std::string expected_name;
};

/// When the files of MutualTlsOptions stop forming a valid chain. Never, without `expected_name`.
struct CertificateExpiry {
  std::chrono::sys_seconds time = std::chrono::sys_seconds::max();
  /// The certificate that expires then is from `ca_file`, not from `certificate_file`.
  bool is_in_ca_file = false;
};

/// Paths of PEM files, for streams with StreamOptions::uses_tls.
struct TlsOptions {
  /// The certificate chain and private key that listeners present.
  std::string certificate_file;
  std::string private_key_file;
  /// Loading fails unless that certificate is valid for each of these DNS names.
  std::vector<std::string> required_names;
  /// Loading fails if the certificate is of a public CA and lacks its issuer. A reload always fails
  /// then. See Runtime::lacks_certificate_issuer().
  bool requires_intermediate = false;
  /// The certificates that connect() trusts; the system's if empty. The host is always verified.
  std::string trusted_certificate_file;
  MutualTlsOptions mutual;
};

/// A TLS port that several processes of a host serve, each under its own server names (SNI).
struct SharedPortOptions {
  /// "host:port". If not empty, listeners with StreamOptions::uses_tls also get its connections.
  std::string address;
  /// In lower case. No other process may have the first one.
  std::vector<std::string> server_names;
  /// "name:port". While no process serves this name, its connections are relayed there.
  std::string fallback_address;
};

struct RuntimeOptions {
  /// Created if missing, and locked against other processes. If empty, there is no file system.
  std::string data_directory;
  /// See Environment::get_runtime_memory(). Must outlive the runtime.
  std::span<char> runtime_memory;
  size_t event_loop_count = 1;
  /// Threads of TaskQueue::kLive, and for TLS handshakes; 0 means one per core. Threads start when
  /// first needed.
  size_t live_thread_count = 0;
  /// Starts the threads of kLive, kHeavy and kBackground at once. Otherwise an event loop starts
  /// them in the first burst of work, when mapping a stack can wait for other threads' page faults.
  bool starts_compute_threads = false;
  /// For a process with many connections; see reserve_descriptor_table().
  bool reserves_descriptor_table = false;
  /// If not empty, each thread of TaskQueue::kBackground calls it before its first task.
  Task initialize_background_thread;
  /// If positive, an idle event loop sleeps this long at a time instead of waiting for input.
  /// Input is then seen up to this much later, but senders on the same machine no longer pay for
  /// waking the loop. For load generators.
  Duration input_poll_interval{};
  /// The local IP address of outgoing connections in its family. If empty, the system chooses.
  std::string source_ip_address;
  TlsOptions tls;
  SharedPortOptions shared_port;
};

/// The production environment of a process: event loops on real sockets, which share the task
/// queues and the data directory.
///
/// Create the runtime, build the cores on its environments, call run(), and destroy the cores
/// before the runtime.
class Runtime {
 public:
  static Result<std::unique_ptr<Runtime>> create(const RuntimeOptions& options);
  ~Runtime();

  [[nodiscard]] size_t get_event_loop_count() const;
  [[nodiscard]] Environment& get_environment(size_t loop_index = 0);

  /// Runs loop 0 on the calling thread, and each other loop on its own, until stop(). Then calls
  /// shut_down().
  void run();
  /// Runs the loops until `is_done`, which loop 0 checks after each iteration, returns true.
  /// Returns false after `timeout` or stop(). May be called repeatedly; call shut_down() after the
  /// last call if there are several loops or tasks may be running.
  bool run_until(const std::function<bool()>& is_done, Duration timeout);
  /// Makes run() and run_until() return. Thread-safe.
  void stop();
  /// Reads the files of RuntimeOptions::tls again, for later handshakes. Open streams are not
  /// affected, and a failure changes nothing. Thread-safe.
  Result<void> reload_certificates();
  /// Thread-safe.
  [[nodiscard]] CertificateExpiry get_node_certificate_expiry() const;
  /// Returns true if TlsOptions::certificate_file has one certificate, whose issuer is neither
  /// itself nor trusted by the system. A private root may have issued it. Thread-safe.
  [[nodiscard]] bool lacks_certificate_issuer() const;
  /// Blocks until `host` is resolved, so that later connections to it wait for no name server.
  Result<void> resolve_host(const std::string& host);
  /// Makes SIGINT and SIGTERM call stop().
  void stop_on_signals();
  /// Waits for the other loops and for running tasks, and discards queued tasks. No callback runs
  /// afterwards.
  void shut_down();

 private:
  class Implementation;
  explicit Runtime(std::unique_ptr<Implementation> implementation);
  std::unique_ptr<Implementation> implementation_;
};

/// Returns `count` distinct TCP ports that are free on 127.0.0.1. They lie below the range that
/// the kernel assigns to outgoing connections, so they stay free while a node restarts.
[[nodiscard]] Result<std::vector<uint16_t>> find_free_ports(size_t count);

}  // namespace tickarena
