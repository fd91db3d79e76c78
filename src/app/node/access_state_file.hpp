#pragma once

#include <utility>

#include "cluster/cluster_client.hpp"

namespace tickarena {

/// Keeps the revocations and key states in a sequencer's data directory. A sequencer that has
/// confirmed a revocation therefore passes it on after a restart too, even if it then reaches only
/// nodes that lack it (journal/revocation-in-a-split.md).
class AccessStateFile final : private ClusterObserver {
 public:
  /// Blocks, and gives the stored state to `cluster`. Peers supply the state of a damaged file.
  /// `history_store` is that of the directory.
  AccessStateFile(Environment& environment, ClusterClient& cluster,
                  const HistoryStore& history_store);

 private:
  /// The term and sequence of the node's map at `time`.
  struct MapObservation {
    std::pair<uint64_t, uint64_t> position;
    Instant time{};
  };

  void on_map_changed() override { write_if_outdated(); }
  void on_map_offered(const pb::MapOffer& /*offer*/) override { write_if_outdated(); }
  /// While the file is outdated, reports the map position that it covers. If writes fail or stall,
  /// sets NodeLoad.has_unstored_access_state instead, so that nothing waits for this node.
  void add_load(pb::NodeReport& report) override;

  [[nodiscard]] bool is_outdated() const {
    return stored_change_count_ != state_.get_change_count();
  }
  void write_if_outdated();

  Environment& environment_;
  const HistoryStore& history_store_;
  const pb::ClusterMap& map_;
  const AccessState& state_;
  /// The newest map whose revocations and key states the file has.
  MapObservation stored_map_;
  uint64_t stored_change_count_ = 0;
  Instant next_write_time_{};
  bool is_writing_ = false;
  bool has_write_failed_ = false;
};

}  // namespace tickarena
