#include "runtime/runtime.hpp"

#include <pthread.h>

#include <boost/asio/io_context.hpp>
#include <boost/asio/signal_set.hpp>
#include <csignal>
#include <random>
#include <thread>

#include "runtime/event_loop.hpp"
#include "runtime/port_acceptor.hpp"
#include "runtime/posix_file_system.hpp"
#include "runtime/process_usage.hpp"

namespace tickarena {

namespace {

size_t get_worker_thread_count(const RuntimeOptions& options) {
  return options.live_thread_count > 0 ? options.live_thread_count
                                       : measure_process_usage().core_count;
}

/// Runs a task on its own thread at the first SIGINT or SIGTERM.
class SignalWatcher {
 public:
  explicit SignalWatcher(Task task) {
    signals_.async_wait(
        [task = std::move(task)](const boost::system::error_code&, int) { task(); });
    thread_ = std::jthread([this] { context_.run(); });
  }
  ~SignalWatcher() { context_.stop(); }

 private:
  boost::asio::io_context context_;
  boost::asio::signal_set signals_{context_, SIGINT, SIGTERM};
  std::jthread thread_;
};

}  // namespace

class Runtime::Implementation {
 public:
  Implementation(const RuntimeOptions& options, std::unique_ptr<TlsContext> tls_context,
                 std::unique_ptr<FileSystem> file_system,
                 std::unique_ptr<PortAcceptor> port_acceptor)
      : tls_context_(std::move(tls_context)),
        file_system_(std::move(file_system)),
        port_acceptor_(std::move(port_acceptor)),
        task_queues_(get_worker_thread_count(options), options.initialize_background_thread) {
    if (options.starts_compute_threads) {
      task_queues_.start_compute_threads();
    }
    while (loops_.size() < options.event_loop_count) {
      loops_.push_back(std::make_unique<EventLoop>(
          options, *tls_context_, resolver_, priority_networks_, task_queues_, file_system_.get()));
    }
  }

  ~Implementation() { shut_down(); }

  bool run(const std::function<bool()>& is_done, Instant deadline) {
    while (threads_.size() + 1 < loops_.size()) {
      threads_.emplace_back([loop = loops_[threads_.size() + 1].get()] {
        pthread_setname_np(pthread_self(), "event-loop");
        loop->run({}, kNever);
      });
    }
    return loops_.front()->run(is_done, deadline);
  }

  void stop() {
    for (const auto& loop : loops_) {
      loop->stop();
    }
  }

  void stop_on_signals() {
    signal_watcher_.emplace([this] { stop(); });
  }

  void shut_down() {
    stop();
    threads_.clear();
    port_acceptor_.reset();
    task_queues_.stop();
    resolver_.stop();
    tls_context_->stop_handshakes();
  }

  [[nodiscard]] const std::vector<std::unique_ptr<EventLoop>>& get_loops() const { return loops_; }
  [[nodiscard]] TlsContext& get_tls_context() { return *tls_context_; }
  [[nodiscard]] NameResolver& get_resolver() { return resolver_; }

 private:
  std::unique_ptr<TlsContext> tls_context_;
  std::unique_ptr<FileSystem> file_system_;
  std::unique_ptr<PortAcceptor> port_acceptor_;
  NameResolver resolver_;
  PriorityNetworks priority_networks_;
  TaskQueues task_queues_;
  std::vector<std::unique_ptr<EventLoop>> loops_;
  std::vector<std::jthread> threads_;
  std::optional<SignalWatcher> signal_watcher_;
};

Result<std::unique_ptr<Runtime>> Runtime::create(const RuntimeOptions& options) {
  if (options.event_loop_count == 0) {
    return make_error(ErrorCode::kInvalidArgument, "event_loop_count=0 must be positive");
  }
  use_hard_open_file_limit();
  if (options.reserves_descriptor_table) {
    reserve_descriptor_table();
  }
  Result<std::unique_ptr<TlsContext>> tls_context =
      TlsContext::create(options.tls, get_worker_thread_count(options));
  TICKARENA_RETURN_IF_ERROR(tls_context);
  Result<std::unique_ptr<FileSystem>> file_system;
  if (!options.data_directory.empty()) {
    file_system = open_data_directory(options.data_directory);
    TICKARENA_RETURN_IF_ERROR(file_system);
  }
  Result<std::unique_ptr<PortAcceptor>> port_acceptor;
  if (!options.shared_port.address.empty()) {
    port_acceptor = PortAcceptor::start(options);
    TICKARENA_RETURN_IF_ERROR(port_acceptor);
  }
  return std::unique_ptr<Runtime>(new Runtime(std::make_unique<Implementation>(
      options, std::move(*tls_context), std::move(*file_system), std::move(*port_acceptor))));
}

Runtime::Runtime(std::unique_ptr<Implementation> implementation)
    : implementation_(std::move(implementation)) {}

Runtime::~Runtime() = default;

size_t Runtime::get_event_loop_count() const {
  return implementation_->get_loops().size();
}

Environment& Runtime::get_environment(size_t loop_index) {
  return *implementation_->get_loops().at(loop_index);
}

void Runtime::run() {
  implementation_->run({}, kNever);
  shut_down();
}

bool Runtime::run_until(const std::function<bool()>& is_done, Duration timeout) {
  const Instant now = get_environment().get_time();
  return implementation_->run(is_done, now + std::min(timeout, kNever - now));
}

void Runtime::stop() {
  implementation_->stop();
}

Result<void> Runtime::reload_certificates() {
  return implementation_->get_tls_context().load_files(/*requires_intermediate=*/true);
}

CertificateExpiry Runtime::get_node_certificate_expiry() const {
  return implementation_->get_tls_context().get_node_certificate_expiry();
}

bool Runtime::lacks_certificate_issuer() const {
  return implementation_->get_tls_context().lacks_certificate_issuer();
}

Result<void> Runtime::resolve_host(const std::string& host) {
  TICKARENA_RETURN_IF_ERROR(implementation_->get_resolver().resolve_blocking(host));
  return {};
}

void Runtime::stop_on_signals() {
  implementation_->stop_on_signals();
}

void Runtime::shut_down() {
  implementation_->shut_down();
}

Result<std::vector<uint16_t>> find_free_ports(size_t count) {
  namespace ip = boost::asio::ip;
  constexpr int kAttemptCountMax = 10'000;
  std::random_device random_device;
  std::uniform_int_distribution<uint16_t> distribution(10'000, 32'000);
  boost::asio::io_context context;
  std::vector<ip::tcp::socket> sockets;
  std::vector<uint16_t> ports;
  for (int attempt = 0; attempt < kAttemptCountMax && ports.size() < count; ++attempt) {
    const uint16_t port = distribution(random_device);
    ip::tcp::socket socket(context);
    if (boost::system::error_code error; !socket.open(ip::tcp::v4(), error) &&
                                         !socket.bind({ip::address_v4::loopback(), port}, error)) {
      sockets.push_back(std::move(socket));
      ports.push_back(port);
    }
  }
  if (ports.size() < count) {
    return make_error(ErrorCode::kUnavailable, "found {} of count={} free ports", ports.size(),
                      count);
  }
  return ports;
}

}  // namespace tickarena
