#pragma once

#include <atomic>
#include <boost/unordered/unordered_flat_set.hpp>
#include <mutex>
#include <utility>

#include "base/environment.hpp"

namespace tickarena {

/// The networks whose connections a process serves first. Thread-safe.
class PriorityNetworks {
 public:
  /// A network is kept until at least this many others have been added, and at most twice as many.
  static constexpr size_t kGenerationSize = 8 << 10;

  void add_network(ClientNetworkId network_id) {
    const std::scoped_lock lock(mutex_);
    if (new_ids_.insert(network_id.value).second) {
      ++version_;
    }
    if (new_ids_.size() == kGenerationSize) {
      old_ids_ = std::exchange(new_ids_, {});
    }
  }

  [[nodiscard]] bool contains(ClientNetworkId network_id) const {
    const std::scoped_lock lock(mutex_);
    return new_ids_.contains(network_id.value) || old_ids_.contains(network_id.value);
  }

  /// Changes with each new network.
  [[nodiscard]] uint64_t get_version() const { return version_; }

 private:
  mutable std::mutex mutex_;
  boost::unordered_flat_set<uint64_t> new_ids_;
  boost::unordered_flat_set<uint64_t> old_ids_;
  std::atomic<uint64_t> version_ = 0;
};

}  // namespace tickarena
