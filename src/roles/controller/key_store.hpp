#pragma once

#include <chrono>
#include <set>

#include "cluster/auth/key_registry.hpp"
#include "proto/controller.pb.h"

namespace tickarena {

/// The key registry as part of the controller's replicated state.
class KeyStore {
 public:
  /// Also moves the key records out of `update.revocations`.
  void apply_update(pb::ControllerUpdate& update);
  void write_snapshot(pb::ControllerUpdate& snapshot) const;
  /// Disables, as of `wall_time`, the keys that release 0.3.0 deleted without a key record.
  void add_legacy_deletions(std::chrono::sys_seconds wall_time, pb::ControllerUpdate& update) const;

  [[nodiscard]] const KeyRegistry& get_registry() const { return registry_; }

 private:
  KeyRegistry registry_;
  /// Empty once the update of add_legacy_deletions() has been applied.
  std::set<uint64_t> legacy_deleted_keys_;
};

}  // namespace tickarena
