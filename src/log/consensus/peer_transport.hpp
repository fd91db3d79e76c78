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
  void set_penalty(LeadershipPenalty penalty) { set_status_field(penalty_, penalty); }
  [[nodiscard]] bool has_slow_disk(NodeId node_id) const override;
  void set_slow_disk(bool has_slow_disk) { set_status_field(has_slow_disk_, has_slow_disk); }
  [[nodiscard]] bool is_stalling(NodeId node_id) const override {
    return detector_.is_stalling(node_id, get_time());
  }
  [[nodiscard]] ClusterHistoryId get_history_id() const override {
    return guard_.get_identity().history_id;
  }
  void set_history_confirmed(bool is_confirmed) {
    set_status_field(is_history_confirmed_, is_confirmed);
  }
  [[nodiscard]] bool has_known_history() const override { return guard_.has_known_history(); }
  [[nodiscard]] bool has_send_capacity(NodeId node_id, Lane lane) const override;
  void send(NodeId node_id, pb::RaftMessage&& message, Lane lane) override;

  /// See LogHost::set_sparse().
  void set_sparse(bool is_sparse) { is_sparse_ = is_sparse; }
  void record_connection(NodeId node_id);

  void update_clock() {
    const Duration step = clock_.update(environment_.get_time());
    detector_.record_local_pause(step, get_time());
  }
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
    /// Of the last message with entries of an arena partition, in either direction.
    Instant entry_time{};
    /// Counts such messages since the last pause of kIdleDelay.
    uint64_t entry_message_count = 0;
    /// The last batch on the live lane has told the peer so, and nothing has changed since.
    bool is_idle = false;
  };

  /// Idle peers get a changed field at once.
  template <typename Value>
  void set_status_field(Value& field, Value value) {
    has_changed_status_ |= std::exchange(field, value) != value;
  }

  /// Release 0.4.0 ignores RaftBatch.is_idle, and would take rarer heartbeats for a failure.
  [[nodiscard]] bool allows_idling(NodeId node_id) const {
    return is_sparse_ && network_.get_version(node_id) != kFirstClusterVersion;
  }
  Outbox& watch_peer(NodeId node_id);
  void record_entries(const pb::RaftMessage& message, Outbox& outbox) const;
  void send_batch(NodeId node_id, pb::RaftBatch& batch, Lane lane);

  Environment& environment_;
  PeerNetwork& network_;
  const LogOptions& options_;
  const HistoryGuard& guard_;
  ObservedClock clock_;
  FailureDetector detector_;
  std::map<NodeId, Outbox> outboxes_;
  LeadershipPenalty penalty_ = LeadershipPenalty::kNone;
  bool is_sparse_ = false;
  bool has_changed_status_ = false;
  bool is_available_ = true;
  bool has_slow_disk_ = false;
  bool is_history_confirmed_ = false;
};

}  // namespace tickarena::raft
