#pragma once

#include <map>
#include <set>
#include <vector>

#include "cluster/cluster_client.hpp"
#include "proto/frame.pb.h"
#include "proto/watch.pb.h"
#include "support/simulation.hpp"
#include "support/synthetic_arena.hpp"

namespace tickarena {

/// The correct stream of the test arena.
struct ReferenceStream {
  explicit ReferenceStream(size_t body_count) : arena(1, body_count) {}

  void add_tick(Instant now) {
    view.encode_frame(arena.step(), frames.emplace_back());
    closing_times.push_back(now);
  }

  [[nodiscard]] Tick get_newest_tick() const { return view.get_header().tick; }

  SyntheticArena arena;
  view::View view;
  /// By tick. The times are the simulation's.
  std::vector<Bytes> frames;
  std::vector<Instant> closing_times;
};

/// The links and cluster view of one simulated node, whose host is "simulated-<id>".
struct NodeLinks {
  NodeLinks(Environment& node_environment, const pb::NodeDescription& description);

  Environment& environment;
  PeerNetwork network;
  ClusterClient cluster;
};

/// Answers watches with `status`.
class MockSequencer final : private PeerHandler {
 public:
  MockSequencer(NodeLinks& links, const pb::WatchedArena& status, const ReferenceStream& stream);

  /// Sends `status` to every watching router. Its committed tick defaults to the newest of
  /// `stream`.
  void publish_status();

  NodeLinks& links;
  std::set<NodeId> watcher_ids;
  /// RouterBacklog.released_tick of every report.
  std::vector<uint64_t> backlog_ticks;
  /// Removed from the arena.
  std::vector<std::string> removed_subjects;
  /// The links with the ids 1 to this one are valid.
  uint64_t link_count = 100;
  /// By subject.
  std::map<std::string, uint32_t> participant_ids;

 private:
  void on_peer_message(NodeId node_id, Channel channel, ByteView message) override;

  const pb::WatchedArena& status_;
  const ReferenceStream& stream_;
  std::map<NodeId, int64_t> watch_times_ns_;
};

/// Serves the reference stream as one replica, following proto/frame.proto.
class MockSimulator final : private PeerHandler {
 public:
  MockSimulator(NodeLinks& links, const Simulation& simulation, const ReferenceStream& stream);

  /// Sends each subscriber the frames that it lacks.
  void publish_frames();

  /// 0 while the node hosts no replica.
  ReplicaId replica_id;
  /// Of every frame and snapshot, whatever a router asks for.
  uint64_t log_generation = 0;
  /// Not empty: appended to every frame.
  Bytes divergence;
  /// The newest frames that are withheld.
  uint64_t delay_tick_count = 0;
  bool has_corrupt_snapshots = false;
  int snapshot_count = 0;
  /// The next tick of each subscribed router.
  std::map<NodeId, Tick> subscriptions;
  std::map<NodeId, pb::SensorSet> sensor_sets;
  /// The `x` of every reading.
  int32_t reading_error = 0;

 private:
  void on_peer_message(NodeId node_id, Channel channel, ByteView message) override;
  void on_peer_disconnected(NodeId node_id, CloseReason reason) override;
  /// A reading holds only its tick and, as the rover id, the participant id.
  void add_readings(NodeId node_id, Tick tick, pb::ReplicaFrame& frame) const;

  NodeLinks& links_;
  const Simulation& simulation_;
  const ReferenceStream& stream_;
};

inline constexpr ArenaId kArenaId = make_arena_id(PartitionId{1}, 1);

}  // namespace tickarena
