#pragma once

#include <chrono>
#include <map>

#include "base/environment.hpp"
#include "base/error.hpp"
#include "cluster/auth/key_registry.hpp"
#include "proto/controller.pb.h"

namespace tickarena {

/// Adds an operator's `change` to `update`, or fails and leaves `update` as it is.
[[nodiscard]] Result<void> add_key_change(const pb::ClusterMap& map, const pb::KeyChange& change,
                                          std::chrono::sys_seconds wall_time,
                                          pb::ControllerUpdate& update);

/// The changes of the key registry that the controller's leader makes without a command.
///
/// While no key of a kind was ever enabled, as in a new or upgraded cluster, it enables the
/// unregistered keys that every node has. From then on no file changes the registry.
class KeyPlanner {
 public:
  /// How long the first keys wait for the reports of registered nodes.
  static constexpr Duration kInitialKeyTimeout = 3s;

  /// Keeps the entries that `report` returns to a controller that has lost them.
  void record_report(const pb::NodeReport& report);
  /// Adds those entries and the first keys to `update`, and removes the key records that
  /// check_restored_key_record() refuses.
  void add_changes(const pb::ClusterMap& map, Instant now, pb::ControllerUpdate& update);

 private:
  void add_initial_keys(const pb::ClusterMap& map, const KeyRegistry& registry, pb::KeyKind kind,
                        Instant now, pb::ControllerUpdate& update);

  KeyRegistry returned_keys_;
  /// When kInitialKeyTimeout ends.
  std::map<pb::KeyKind, Instant> initial_key_deadlines_;
};

}  // namespace tickarena
