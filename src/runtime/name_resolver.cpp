#include "runtime/name_resolver.hpp"

#include <boost/asio/io_context.hpp>
#include <boost/asio/ip/tcp.hpp>
#include <future>
#include <map>
#include <mutex>
#include <thread>

#include "base/time.hpp"

namespace tickarena {
namespace {

/// getaddrinfo() does not report a record's time to live.
constexpr Duration kAnswerRefreshAge = 2s;

Result<IpAddresses> look_up_host(const std::string& host) {
  boost::asio::io_context context;
  boost::system::error_code error;
  IpAddresses addresses;
  for (const auto& entry : boost::asio::ip::tcp::resolver(context).resolve(host, "0", error)) {
    if (std::ranges::count(addresses, entry.endpoint().address()) == 0) {
      addresses.push_back(entry.endpoint().address());
    }
  }
  if (addresses.empty()) {
    return make_error(ErrorCode::kUnavailable, "cannot resolve host={}: {}", host, error.message());
  }
  return addresses;
}

}  // namespace

struct NameResolver::Cache {
  struct Entry {
    IpAddresses addresses;
    /// kNever during a lookup.
    Instant refresh_time{};
    std::vector<Callback> callbacks;
  };

  std::mutex mutex;
  std::map<std::string, Entry> entries;
};

NameResolver::NameResolver() : cache_(std::make_shared<Cache>()) {}

void NameResolver::resolve(const std::string& host, Callback callback) {
  boost::system::error_code error;
  if (const auto address = boost::asio::ip::make_address(host, error); !error) {
    callback(IpAddresses{address});
    return;
  }
  const std::scoped_lock lock(cache_->mutex);
  Cache::Entry& entry = cache_->entries[host];
  if (entry.refresh_time <= std::chrono::steady_clock::now()) {
    entry.refresh_time = kNever;
    // Detached, because getaddrinfo() cannot be interrupted and must not delay the process's exit.
    std::thread(refresh_entry, cache_, host).detach();
  }
  if (entry.addresses.empty()) {
    entry.callbacks.push_back(std::move(callback));
  } else {
    callback(entry.addresses);
  }
}

void NameResolver::refresh_entry(const std::shared_ptr<Cache>& cache, const std::string& host) {
  const Result<IpAddresses> answer = look_up_host(host);
  const std::scoped_lock lock(cache->mutex);
  Cache::Entry& entry = cache->entries[host];
  entry.refresh_time = {};
  entry.addresses = answer.value_or(entry.addresses);
  if (!entry.addresses.empty()) {
    entry.refresh_time = std::chrono::steady_clock::now() + kAnswerRefreshAge;
  }
  for (const Callback& callback : std::exchange(entry.callbacks, {})) {
    callback(answer);
  }
}

Result<IpAddresses> NameResolver::resolve_blocking(const std::string& host) {
  const auto promise = std::make_shared<std::promise<Result<IpAddresses>>>();
  auto future = promise->get_future();
  resolve(host, [promise](const Result<IpAddresses>& answer) { promise->set_value(answer); });
  return future.get();
}

void NameResolver::stop() {
  const std::scoped_lock lock(cache_->mutex);
  for (auto& [host, entry] : cache_->entries) {
    entry.callbacks.clear();
  }
}

}  // namespace tickarena
