#pragma once

#include <boost/asio/ip/address.hpp>
#include <functional>
#include <memory>
#include <string>
#include <vector>

#include "base/error.hpp"

namespace tickarena {

using IpAddresses = std::vector<boost::asio::ip::address>;

/// Resolves host names for a whole process. Thread-safe.
///
/// Each name has at most one lookup in progress, on a thread of its own, so a slow name delays no
/// other. A lookup outlives a caller that timed out, whose next attempt gets the answer. The last
/// answer is served at once while it is refreshed, and for as long as refreshes fail (RFC 8767).
class NameResolver {
 public:
  using Callback = std::function<void(const Result<IpAddresses>&)>;

  NameResolver();
  ~NameResolver() { stop(); }

  /// `host` may be an IP address. `callback` runs during this call or on another thread, and must
  /// neither block nor call this class.
  void resolve(const std::string& host, Callback callback);
  [[nodiscard]] Result<IpAddresses> resolve_blocking(const std::string& host);
  /// Discards the pending callbacks, without waiting for their lookups.
  void stop();

 private:
  struct Cache;
  static void refresh_entry(const std::shared_ptr<Cache>& cache, const std::string& host);

  std::shared_ptr<Cache> cache_;
};

}  // namespace tickarena
