#pragma once

#include <functional>
#include <map>
#include <optional>
#include <vector>

#include "cluster/cluster_client.hpp"
#include "net/peer_network.hpp"
#include "proto/replica.pb.h"

namespace tickarena {

/// Returns the fake world's state, which is also its state hash, after one more tick.
uint64_t step_fake_world(uint64_t state,
                         const google::protobuf::RepeatedPtrField<pb::LoggedCommand>& commands);

/// Follows the replica protocol with a world that is one hash of the scene and all commands.
class FakeSimulator final : public ClusterObserver, private PeerHandler {
 public:
  struct Replica {
    uint32_t replica_id = 0;
    NodeId leader_id;
    uint64_t committed_tick = 0;
    uint64_t verified_tick = 0;
    bool is_suspect = false;
    /// Empty until the base state arrives.
    std::optional<uint64_t> base_tick;
    /// The states from base_tick on.
    std::vector<uint64_t> states;
    uint64_t reported_tick = 0;
    uint64_t request_id = 0;
    /// XORed into the next state.
    uint64_t corruption = 0;

    [[nodiscard]] uint64_t get_tick() const { return *base_tick + states.size() - 1; }
  };

  explicit FakeSimulator(PeerNetwork& network);

  std::map<ArenaId, Replica> replicas;
  std::vector<pb::ReplicaFence> fences;
  /// Suppresses hash reports.
  bool is_silent = false;
  /// Reports only one hash per two committed ticks.
  bool is_slow = false;
  bool is_idle = false;
  /// Corrupts the first live tick of every replica.
  bool is_faulty = false;
  /// Reported by every replica, and as the node's load.
  Duration tick_cost{};
  /// Replaces `tick_cost` for these arenas.
  std::map<ArenaId, Duration> tick_costs;
  [[nodiscard]] Duration get_tick_cost(ArenaId arena_id) const {
    return tick_costs.contains(arena_id) ? tick_costs.at(arena_id) : tick_cost;
  }
  /// Sent to the leaders of the replicas with each report, if set.
  std::optional<pb::SimulatorLoad> direct_load;
  /// Completes each reported load, if set.
  std::function<void(pb::NodeLoad&)> add_memory_load;
  /// Reported for these arenas. Others have one body.
  std::map<ArenaId, uint32_t> body_counts;
  /// Reports that no scene loads.
  bool fails_scenes = false;
  /// Reports the hash of a checkpoint's tick only with the next tick.
  bool delays_checkpoint_hashes = false;
  /// Lets the leader select the base states, as from kSecondClusterVersion on.
  bool requests_recent_states = false;
  bool has_wrong_digests = false;
  bool has_wrong_uploads = false;
  /// A command with this payload sets has_crashed, after which the test kills the process.
  Bytes fatal_payload;
  bool has_crashed = false;

 private:
  void add_load(pb::NodeReport& report) override;
  void on_peer_message(NodeId node_id, Channel channel, ByteView message) override;
  void handle_assignments(NodeId node_id, const pb::AssignmentUpdate& update);
  void handle_tick(const pb::CommittedTick& tick);
  void handle_response(const pb::FetchResponse& response);
  void upload_checkpoint(const pb::CheckpointUploadRequest& request);
  void apply_tick(ArenaId arena_id, Replica& replica,
                  const google::protobuf::RepeatedPtrField<pb::LoggedCommand>& commands);
  /// Reports new hashes and fetches missing ticks.
  void advance_replica(ArenaId arena_id, Replica& replica);

  PeerNetwork& network_;
  uint64_t last_request_id_ = 0;
};

}  // namespace tickarena
