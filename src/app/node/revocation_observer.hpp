#pragma once

#include <map>
#include <set>
#include <string>

#include "cluster/access_state.hpp"
#include "cluster/auth/token.hpp"
#include "cluster/cluster_client.hpp"

namespace tickarena {

/// Gives a TokenAuthority the revocations and key states of every cluster map that this node has
/// had or was offered, so that no map takes one back. Reports those that the controller has lost,
/// which then stores them again.
///
/// The node accepts no token while it cannot know of revocations: before its first map, which any
/// sequencer that has one provides, and after kIsolationTimeout without a responsive sequencer.
class RevocationObserver final : private ClusterObserver, private Poller {
 public:
  static constexpr std::chrono::seconds kIsolationTimeout{60};

  RevocationObserver(Environment& environment, PeerNetwork& network, ClusterClient& cluster,
                     TokenAuthority authority);

  [[nodiscard]] TokenAuthority& get_authority() { return authority_; }

 private:
  void on_map_changed() override;
  void on_map_offered(const pb::MapOffer& offer) override;
  void on_history_changed() override;
  void add_load(pb::NodeReport& report) override;
  Instant poll() override;

  void merge_map();
  void publish_revocations();
  /// Resets the links to the sequencers and returns true if kIsolationTimeout or a long pause of
  /// the process has just ended. Call it before any contact is recorded, so that the pause counts.
  bool detect_isolation(Instant now);

  Environment& environment_;
  PeerNetwork& network_;
  const ClusterClient& cluster_;
  TokenAuthority authority_;
  AccessState state_;
  /// The elements of `state_` that the current map lacks.
  std::map<std::string, int64_t> unsaved_times_;
  pb::KeyRegistry unsaved_keys_;
  /// The fingerprints that other nodes have loaded, as last published.
  std::set<uint64_t> peer_keys_;
  bool has_unpublished_changes_ = true;
  bool has_received_map_ = false;
  bool is_isolated_ = false;
  /// When a sequencer was last responsive, and when none was.
  Instant last_contact_time_ = environment_.get_time();
  Instant last_outage_time_{};
  Instant next_check_time_{};
};

}  // namespace tickarena
