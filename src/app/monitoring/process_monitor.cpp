#include "app/monitoring/process_monitor.hpp"

#include <openssl/pem.h>
#include <spdlog/spdlog.h>
#include <unistd.h>

#include <filesystem>
#include <fstream>

#include "runtime/openssl_support.hpp"
#include "runtime/process_usage.hpp"
#include "runtime/tls.hpp"

namespace tickarena {
namespace {

namespace fs = std::filesystem;
using std::chrono::system_clock;

constexpr Duration kSampleInterval = 5s;
/// Below this, a router or gateway cannot hold the connections of a large class.
constexpr uint32_t kOpenFileCountRecommended = 16'384;
/// The kernel's default. A shorter accept queue drops connections in a reconnect surge.
constexpr uint64_t kListenBacklogRecommended = 4'096;
constexpr uint64_t kDiskBytesRecommended = uint64_t{10} << 30;
constexpr std::chrono::days kCertificateLifetimeRecommended{30};

/// Returns the expiry times of the certificates of a PEM file, in file order.
std::vector<std::chrono::sys_seconds> read_certificate_expiries(const std::string& path) {
  const OpenSslPointer<BIO, BIO_free> file(BIO_new_file(path.c_str(), "r"));
  std::vector<std::chrono::sys_seconds> expiries;
  while (const OpenSslPointer<X509, X509_free> certificate{
      file ? PEM_read_bio_X509(file.get(), nullptr, nullptr, nullptr) : nullptr}) {
    expiries.push_back(get_expiry_time(certificate.get()));
  }
  ERR_clear_error();
  return expiries;
}

}  // namespace

ProcessMonitor::ProcessMonitor(NodeConfig config)
    : config_(std::move(config)),
      sample_(take_sample()),
      thread_([this](const std::stop_token& stop_token) { run_sampling(stop_token); }) {
  read_certificates();
}

void ProcessMonitor::read_certificates() {
  for (const auto& [key, path] :
       {std::pair{"cluster.ca_file", config_.cluster.ca_file},
        {"node.tls_certificate_file", config_.tls_certificate_file},
        {"client.tls_certificate_file", config_.client.tls_certificate_file}}) {
    if (const auto expiries = read_certificate_expiries(path); !expiries.empty()) {
      const std::scoped_lock lock(mutex_);
      certificate_expiries_[key] = std::set(expiries.begin(), expiries.end());
    }
  }
}

ProcessMonitor::Sample ProcessMonitor::take_sample() const {
  Sample sample;
  std::error_code error;
  for (fs::directory_iterator file("/proc/self/fd", error); file != fs::directory_iterator();
       file.increment(error)) {
    ++sample.open_file_count;
  }
  // The listing needs a descriptor itself.
  if (error == std::errc::too_many_files_open) {
    sample.open_file_count = sysconf(_SC_OPEN_MAX);
  }
  uint64_t total_page_count = 0;
  uint64_t resident_page_count = 0;
  std::ifstream("/proc/self/statm") >> total_page_count >> resident_page_count;
  sample.resident_bytes = resident_page_count * getpagesize();
  if (const fs::space_info space = fs::space(config_.data_directory, error); !error) {
    sample.disk_available_bytes = space.available;
    sample.disk_capacity_bytes = space.capacity;
  }
  return sample;
}

void ProcessMonitor::run_sampling(const std::stop_token& stop_token) {
  std::unique_lock lock(mutex_);
  while (!stop_condition_.wait_for(lock, stop_token, kSampleInterval,
                                   [&] { return stop_token.stop_requested(); })) {
    lock.unlock();
    const Sample sample = take_sample();
    lock.lock();
    sample_ = sample;
  }
}

uint32_t ProcessMonitor::get_disk_used_percent() const {
  const std::lock_guard lock(mutex_);
  const uint64_t capacity_bytes = sample_.disk_capacity_bytes;
  return 100 * (capacity_bytes - std::min(capacity_bytes, sample_.disk_available_bytes)) /
         std::max<uint64_t>(capacity_bytes, 1);
}

uint64_t ProcessMonitor::get_disk_available_bytes() const {
  const std::lock_guard lock(mutex_);
  return std::max<uint64_t>(sample_.disk_available_bytes, sample_.disk_capacity_bytes != 0 ? 1 : 0);
}

void ProcessMonitor::report_limits() const {
  const ProcessUsage usage = measure_process_usage();
  uint64_t listen_backlog = kListenBacklogRecommended;
  std::ifstream("/proc/sys/net/core/somaxconn") >> listen_backlog;
  if (serves_clients(config_.role) && usage.open_file_limit < kOpenFileCountRecommended) {
    spdlog::warn("open_file_limit={} bounds the number of clients; {} or more is recommended",
                 usage.open_file_limit, kOpenFileCountRecommended);
  }
  if (serves_clients(config_.role) && listen_backlog < kListenBacklogRecommended) {
    spdlog::warn("net.core.somaxconn={} delays reconnecting clients; {} or more is recommended",
                 listen_backlog, kListenBacklogRecommended);
  }
  if (config_.thread_count > usage.core_count) {
    spdlog::warn("node.thread_count={} exceeds core_count={}, so threads will delay each other",
                 config_.thread_count, usage.core_count);
  }
  const std::scoped_lock lock(mutex_);
  if (config_.role == NodeRole::kSequencer &&
      sample_.disk_available_bytes < kDiskBytesRecommended) {
    spdlog::warn("node.data_directory has available_mib={}; {} or more is recommended",
                 sample_.disk_available_bytes >> 20, kDiskBytesRecommended >> 20);
  }
  for (const auto& [key, expiries] : certificate_expiries_) {
    const auto lifetime = std::chrono::floor<std::chrono::days>(
        *expiries.begin() - std::chrono::floor<std::chrono::seconds>(system_clock::now()));
    if (lifetime < kCertificateLifetimeRecommended) {
      spdlog::warn("a certificate in {} has remaining_day_count={}; renew it", key,
                   lifetime.count());
    }
  }
}

void ProcessMonitor::write_metrics(MetricWriter& writer) const {
  using Seconds = std::chrono::duration<double>;
  const ProcessUsage usage = measure_process_usage();
  writer.add_counter({"cpu_seconds_total", "CPU time of all threads."},
                     Seconds(usage.cpu_time).count());
  writer.add_gauge({"cpu_cores", "Cores on which the process may run."}, usage.core_count);
  writer.add_gauge({"open_files_limit", "The most files and sockets that may be open."},
                   usage.open_file_limit);
  writer.add_gauge({"start_time_seconds", "Unix time at which the process started."},
                   Seconds(start_time_.time_since_epoch()).count());
  const std::scoped_lock lock(mutex_);
  writer.add_gauge({"open_files", "Open files and sockets."}, sample_.open_file_count);
  writer.add_gauge({"resident_memory_bytes", "Resident set size."}, sample_.resident_bytes);
  if (config_.role == NodeRole::kSequencer) {
    writer.add_gauge({"disk_available_bytes", "Free space in the data directory."},
                     sample_.disk_available_bytes);
    writer.add_gauge({"disk_capacity_bytes", "Size of the data directory's file system."},
                     sample_.disk_capacity_bytes);
  }
  for (const auto& [key, expiries] : certificate_expiries_) {
    writer.add_gauge({"certificate_expiry_time_seconds",
                      "Unix time of the earliest expiry in a loaded certificate file.",
                      {"key", key}},
                     Seconds(expiries.begin()->time_since_epoch()).count());
  }
}

}  // namespace tickarena
