#pragma once

#include <map>

#include "cluster/cluster_client.hpp"
#include "cluster/outage_history.hpp"
#include "cluster/stall_meter.hpp"

namespace tickarena {

/// Measures this node's stalls, packet loss and outages, and reports them to the controller.
class HealthMonitor final : private Poller {
 public:
  HealthMonitor(Environment& environment, PeerNetwork& network, const ClusterClient& cluster);

 private:
  struct LinkLoss {
    SegmentCounts last_counts;
    /// Exponentially decayed.
    float total_count = 0;
    float lost_count = 0;
  };

  Instant poll() override;
  void measure_links(Instant now);
  void measure_stolen_time();
  void send_report_if_due(Instant now);

  Environment& environment_;
  PeerNetwork& network_;
  const ClusterClient& cluster_;
  StallMeter stall_meter_;
  OutageHistory outages_;
  std::map<NodeId, LinkLoss> links_;
  bool has_responsive_peer_ = false;
  Instant next_link_check_time_{};
  /// From the first of the current stalls.
  std::optional<HostTimes> host_times_;
  pb::HealthReport report_;
  pb::HealthReport sent_report_;
  NodeId recipient_id_;
  Instant sent_at_{};
};

}  // namespace tickarena
