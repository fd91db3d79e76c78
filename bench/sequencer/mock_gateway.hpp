#pragma once

#include <vector>

#include "base/random.hpp"
#include "bench/histogram.hpp"
#include "cluster/cluster_client.hpp"
#include "proto/session.pb.h"
#include "sequencer/outbox.hpp"
#include "sequencer_bench/sequencer_benchmark.hpp"

namespace tickarena::bench {

/// Creates arenas, opens a session per student and sends commands from random students at a fixed
/// total rate. Does not follow leader changes.
class MockGateway final : private PeerHandler, private Poller {
 public:
  MockGateway(Environment& environment, PeerNetwork& network, ClusterClient& cluster,
              const SequencerBenchmarkOptions& options);

  /// Returns true once each partition is led by its preferred member.
  [[nodiscard]] bool has_stable_leaders() const;
  void create_arenas();
  [[nodiscard]] bool has_opened_all_sessions() const;
  void start_commands();
  void stop_commands() { started_at_ = kNever; }

  [[nodiscard]] bool has_acknowledged_all() const { return acknowledged_count_ == sent_count_; }
  [[nodiscard]] uint64_t get_acknowledged_count() const { return acknowledged_count_; }
  [[nodiscard]] const Histogram& get_commit_latencies_us() const { return commit_latencies_us_; }
  /// Returns the first refusal or error that a leader sent.
  [[nodiscard]] const std::string& get_failure() const { return failure_; }

 private:
  struct Session {
    NodeId leader_id;
    uint64_t last_sequence = 0;
  };

  void on_peer_message(NodeId node_id, Channel channel, ByteView message) override;
  Instant poll() override;
  void open_sessions(NodeId leader_id, ArenaId arena_id);
  void record_failure(const std::string& message);

  Environment& environment_;
  PeerNetwork& network_;
  ClusterClient& cluster_;
  const SequencerBenchmarkOptions& options_;
  Outbox<pb::SessionRequestBatch> requests_{network_, Channel::kSession};
  Random random_{1};
  /// Indexed by handle.
  std::vector<Session> sessions_;
  uint64_t opened_count_ = 0;
  Instant started_at_ = kNever;
  Instant next_send_time_{};
  uint64_t sent_count_ = 0;
  uint64_t acknowledged_count_ = 0;
  Histogram commit_latencies_us_;
  std::string failure_;
};

}  // namespace tickarena::bench
