#pragma once

#include <cstdint>
#include <memory>
#include <optional>

#include "cluster/cluster_client.hpp"

namespace tickarena {

struct SimulatorOptions {
  /// Without it, inject_fault() does nothing.
  bool enable_fault_injection = false;
  /// NodeConfig::thread_count.
  uint32_t thread_count = 0;
  /// From this many replicas on, a hash report covers several ticks. That saves the sequencers'
  /// time, but a stall of the simulators then holds an arena two ticks sooner.
  size_t deferred_report_replica_count = 128;
};

enum class ReplicaFault : uint8_t {
  kAwakeBody,
  kSleepingBody,
  kEncoderState,
};

/// The simulator role: steps the replicas that partition leaders assign to this node, publishes
/// their frames to routers and their hashes to the leaders. See docs/simulators.md.
class Simulator {
 public:
  Simulator(Environment& environment, PeerNetwork& network, ClusterClient& cluster,
            SimulatorOptions options = {});
  ~Simulator();

  /// Corrupts the replica of `arena_id`, or else the live replica with the most computation,
  /// before its next tick. Returns the arena, or nothing if there is no such replica.
  std::optional<ArenaId> inject_fault(ReplicaFault fault, std::optional<ArenaId> arena_id = {});
  /// Returns the replica of `arena_id` that this node hosts.
  [[nodiscard]] std::optional<ReplicaId> find_replica_id(ArenaId arena_id) const;

 private:
  class Implementation;
  std::unique_ptr<Implementation> implementation_;
};

}  // namespace tickarena
