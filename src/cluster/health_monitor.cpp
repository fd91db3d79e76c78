#include "cluster/health_monitor.hpp"

#include <algorithm>
#include <cmath>
#include <utility>

namespace tickarena {
namespace {

constexpr Duration kOutageDurationMin = 150ms;
constexpr Duration kLinkSampleInterval = 200ms;
constexpr size_t kSampledLinkCountMax = 16;
/// Per kLinkSampleInterval.
constexpr float kSegmentCountDecay = 0.8F;
/// A link with fewer recent segments has no meaningful loss share.
constexpr float kSegmentCountMin = 20;
/// TCP also retransmits the last segment to a peer that merely answers late.
constexpr float kIgnoredLossCount = 1;

constexpr Duration kHealthReportSpacingMin = 40ms;
constexpr Duration kHealthReportInterval = 500ms;
/// Smaller shares are not reported, and smaller increases wait for kHealthReportInterval.
constexpr float kStallShareStep = 0.06F;
constexpr float kLossShareStep = 0.01F;

bool has_worsened(const pb::HealthReport& report, const pb::HealthReport& previous) {
  return report.stall_share() >= previous.stall_share() + kStallShareStep ||
         report.loss_share() >= previous.loss_share() + kLossShareStep ||
         report.outage_count() > previous.outage_count();
}

}  // namespace

HealthMonitor::HealthMonitor(Environment& environment, PeerNetwork& network,
                             const ClusterClient& cluster)
    : environment_(environment), network_(network), cluster_(cluster) {
  environment.add_poller(*this);
}

Instant HealthMonitor::poll() {
  const Instant now = environment_.get_time();
  if (now < stall_meter_.get_deadline()) {
    return stall_meter_.get_deadline();
  }
  if (stall_meter_.add_probe(now, environment_.get_thread_times(), network_.is_idle()) >=
      kOutageDurationMin) {
    outages_.add_outage(now);
  }
  if (now >= next_link_check_time_) {
    next_link_check_time_ = now + kLinkSampleInterval;
    measure_links(now);
  }
  report_.set_stall_share(stall_meter_.get_stall_share());
  report_.set_suspension_share(stall_meter_.get_suspension_share());
  report_.set_outage_count(outages_.count_outages(now));
  if (report_.stall_share() == 0) {
    host_times_.reset();
    report_.clear_stolen_share();
  }
  send_report_if_due(now);
  return stall_meter_.get_deadline();
}

void HealthMonitor::measure_links(Instant now) {
  const std::vector<NodeId> node_ids = network_.get_connected_nodes();
  const bool has_responsive_peer = std::ranges::any_of(
      node_ids, [&](NodeId node_id) { return network_.is_responsive(node_id); });
  if (std::exchange(has_responsive_peer_, has_responsive_peer) && !has_responsive_peer) {
    outages_.add_outage(now);
  }
  std::map<NodeId, LinkLoss> links;
  std::vector<float> shares;
  const size_t stride = node_ids.size() / kSampledLinkCountMax + 1;
  for (size_t index = 0; index < node_ids.size(); index += stride) {
    const SegmentCounts counts = network_.get_segment_counts(node_ids[index]);
    LinkLoss& link = links[node_ids[index]] = {counts};
    const auto previous = links_.find(node_ids[index]);
    // The counts of a new connection start at zero.
    if (previous == links_.end() || counts.total_count < previous->second.last_counts.total_count ||
        counts.lost_count < previous->second.last_counts.lost_count) {
      continue;
    }
    const auto& [last_counts, total_count, lost_count] = previous->second;
    link.total_count = kSegmentCountDecay * total_count +
                       static_cast<float>(counts.total_count - last_counts.total_count);
    link.lost_count = kSegmentCountDecay * lost_count +
                      static_cast<float>(counts.lost_count - last_counts.lost_count);
    if (link.total_count >= kSegmentCountMin) {
      shares.push_back(std::max(link.lost_count - kIgnoredLossCount, 0.0F) / link.total_count);
    }
  }
  links_ = std::move(links);
  // The loss on a single link may be the peer's.
  std::ranges::sort(shares);
  report_.set_loss_share(shares.size() < 2 ? 0 : shares[(shares.size() - 1) / 2]);
}

void HealthMonitor::measure_stolen_time() {
  const HostTimes times = environment_.get_host_times();
  if (!host_times_) {
    host_times_ = times;
  } else if (times.busy_time > host_times_->busy_time) {
    report_.set_stolen_share(static_cast<float>(times.stolen_time - host_times_->stolen_time) /
                             static_cast<float>(times.busy_time - host_times_->busy_time));
  }
}

void HealthMonitor::send_report_if_due(Instant now) {
  if (now - sent_at_ < kHealthReportSpacingMin ||
      (!has_worsened(report_, {}) && !has_worsened(sent_report_, {}))) {
    return;
  }
  const std::optional<NodeId> controller_id = cluster_.find_leader(kControllerPartitionId);
  if (controller_id && (controller_id != recipient_id_ || has_worsened(report_, sent_report_) ||
                        now - sent_at_ >= kHealthReportInterval)) {
    measure_stolen_time();
    pb::ControllerMessage message;
    *message.mutable_health() = sent_report_ = report_;
    network_.send(*controller_id, Channel::kController, message);
    recipient_id_ = *controller_id;
    sent_at_ = now;
  }
}

}  // namespace tickarena
