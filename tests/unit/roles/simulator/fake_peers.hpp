#pragma once

#include <deque>
#include <map>
#include <vector>

#include "net/peer_network.hpp"
#include "proto/frame.pb.h"
#include "proto/replica.pb.h"
#include "world_support/recorded_arena.hpp"

namespace tickarena {

inline constexpr NodeId kSimulatorNodeId{10};
inline constexpr PartitionId kTestPartitionId{1};

/// The replicated state of one arena, which outlives its leaders.
struct ArenaLog {
  RecordedArena arena;
  ReplicaId replica_id{1};
  /// Follows the reports that match the recording.
  Tick verified_tick;
  bool is_suspect = false;
  std::map<Tick, pb::BaseState> checkpoints;
};

using ArenaLogs = std::map<ArenaId, ArenaLog>;

/// A partition leader that serves recorded arenas to one simulator and records its messages.
class FakeLeader final : PeerHandler {
 public:
  FakeLeader(PeerNetwork& network, Term term, ArenaLogs& logs);

  /// Assigns every arena of the logs, after `fences`.
  void send_assignments(const std::vector<pb::ReplicaFence>& fences = {});
  /// Pushes the newest tick of every arena.
  void push_ticks(Instant closed_at, bool requests_checkpoint);
  /// Answers the oldest request that arrived while `queues_fetches` was set, if any.
  void answer_queued_fetch();

  /// While set, fetches wait for answer_queued_fetch(), as their responses do on a slow link.
  bool queues_fetches = false;
  /// While set, every fetch is answered with an error.
  bool refuses_fetches = false;
  /// While set, reports do not advance the verified tick.
  bool withholds_verification = false;
  /// Pages carry a wrong hash for this tick.
  std::optional<Tick> falsified_hash_tick;

  /// In order of arrival.
  std::map<ArenaId, std::vector<Tick>> reported_ticks;
  /// The first tick whose reported state or frame hash differs from the recording.
  std::map<ArenaId, Tick> differing_ticks;
  std::vector<Tick> served_base_ticks;
  std::vector<pb::IsolatedRunNotice> isolated_run_notices;
  std::vector<pb::DivergenceReport> divergence_reports;
  pb::SimulatorLoad load;
  bool is_reported_idle = false;

 private:
  void on_peer_message(NodeId node_id, Channel channel, ByteView bytes) override;
  void handle_report(const pb::HashReport& report);
  void answer_fetch(const pb::FetchRequest& request);

  PeerNetwork& network_;
  Term term_;
  ArenaLogs& logs_;
  std::map<ArenaId, uint64_t> digests_;
  std::deque<pb::FetchRequest> queued_fetches_;
};

/// Records what a simulator sends to a router.
class FakeRouter final : PeerHandler {
 public:
  explicit FakeRouter(PeerNetwork& network);

  void subscribe(ArenaId arena_id, ReplicaId replica_id, Tick next_tick);
  void unsubscribe(ArenaId arena_id, ReplicaId replica_id);
  void request_snapshot(ArenaId arena_id, ReplicaId replica_id);
  /// Asks for one sensor with a forward ray. Its key is the participant id.
  void set_sensor(ArenaId arena_id, ReplicaId replica_id, ParticipantId participant_id,
                  int32_t range_max);

  /// All deliveries, merged.
  pb::FrameDeliveries received;

 private:
  void on_peer_message(NodeId node_id, Channel channel, ByteView bytes) override;

  PeerNetwork& network_;
};

}  // namespace tickarena
