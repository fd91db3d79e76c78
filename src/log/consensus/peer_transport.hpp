#pragma once

#include <map>

#include "log/consensus/failure_detector.hpp"
#include "log/consensus/history_guard.hpp"
#include "log/consensus/member_state.hpp"

namespace tickarena::raft {

/// The RaftContext of all members of a node: batches their messages per peer, exchanges heartbeats
/// with every peer that one of them has asked about, and tracks which peers are alive.
class PeerTransport final : public RaftContext {
 public:
  PeerTransport(Environment& environment, PeerNetwork& network, const LogOptions& options,
                const HistoryGuard& guard);

  [[nodiscard]] Instant get_time() const override { return clock_.get_time(); }
  uint64_t generate_random() override { return environment_.generate_random(); }
  bool is_alive(NodeId node_id) override;
  [[nodiscard]] LeadershipPenalty get_penalty(NodeId node_id) const override;
  void set_penalty(LeadershipPenalty penalty) { penalty_ = penalty; }
  [[nodiscard]] bool has_slow_disk(NodeId node_id) const override;
  void set_slow_disk(bool has_slow_disk) { has_slow_disk_ = has_slow_disk; }
  [[nodiscard]] ClusterHistoryId get_history_id() const override {
    return guard_.get_identity().history_id;
  }
  void set_history_confirmed(bool is_confirmed) { is_history_confirmed_ = is_confirmed; }
  [[nodiscard]] bool has_known_history() const override { return guard_.has_known_history(); }
  [[nodiscard]] bool has_send_capacity(NodeId node_id, Lane lane) const override;
  void send(NodeId node_id, pb::RaftMessage&& message, Lane lane) override;

  void update_clock() { clock_.update(environment_.get_time()); }
  [[nodiscard]] const ObservedClock& get_clock() const { return clock_; }
  FailureDetector& get_detector() { return detector_; }

  /// Parses `bytes` from `node_id` into `batch`, and counts it as a sign of life.
  Result<void> receive_batch(NodeId node_id, ByteView bytes, pb::RaftBatch& batch);
  /// Sends the queued messages and due heartbeats, and returns the time of the next call.
  Instant flush(bool is_available);

 private:
  struct Outbox {
    pb::RaftBatch batch;
    size_t entry_bytes = 0;
    LeadershipPenalty peer_penalty = LeadershipPenalty::kNone;
    bool has_slow_disk = false;
    Instant send_time{};
  };

  Outbox& watch_peer(NodeId node_id);
  void send_batch(NodeId node_id, pb::RaftBatch& batch, Lane lane);

  Environment& environment_;
  PeerNetwork& network_;
  const LogOptions& options_;
  const HistoryGuard& guard_;
  ObservedClock clock_;
  FailureDetector detector_;
  std::map<NodeId, Outbox> outboxes_;
  LeadershipPenalty penalty_ = LeadershipPenalty::kNone;
  bool is_available_ = true;
  bool has_slow_disk_ = false;
  bool is_history_confirmed_ = false;
};

}  // namespace tickarena::raft
