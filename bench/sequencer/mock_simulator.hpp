#pragma once

#include <atomic>
#include <map>
#include <unordered_map>

#include "net/peer_network.hpp"
#include "proto/replica.pb.h"

namespace tickarena::bench {

/// Sends a leader what a simulator would, without stepping anything. Serves one term only.
class MockSimulator final : private PeerHandler, private Poller {
 public:
  MockSimulator(Environment& environment, PeerNetwork& network);

  /// Thread-safe.
  [[nodiscard]] uint64_t get_tick_count() const { return tick_count_; }

 private:
  void on_peer_message(NodeId node_id, Channel channel, ByteView message) override;
  Instant poll() override;
  void handle_tick(NodeId leader_id, const pb::CommittedTick& tick);

  Environment& environment_;
  PeerNetwork& network_;
  std::unordered_map<uint64_t, uint32_t> replica_ids_;
  std::map<NodeId, pb::SimulatorMessage> reports_;
  Instant next_report_time_{};
  Bytes checkpoint_;
  std::atomic<uint64_t> tick_count_ = 0;
};

}  // namespace tickarena::bench
