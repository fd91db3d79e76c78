#include "roles/controller/outlier_detector.hpp"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <utility>

#include "base/coverage.hpp"
#include "base/release.hpp"
#include "cluster/eviction.hpp"
#include "cluster/sequencer_load.hpp"

namespace tickarena {
namespace {

/// An outlier exceeds one of these thresholds, and kMedianFactor times its peers' median.
constexpr float kStallShareMax = 0.27F;
constexpr float kLossShareMax = 0.025F;
constexpr float kOutageCountMax = 2;
constexpr float kMedianFactor = 3;
/// Above this, the hypervisor counts as the cause of the stalls.
constexpr float kStolenShareMax = 0.15F;
/// Two reports that are this far apart share no samples of a StallMeter.
constexpr Duration kSustainedSuspensionMin = 400ms;

/// Also the time in which the peers can report a stall that they shared.
constexpr Duration kComparisonInterval = 40ms;
constexpr Duration kExpiryCheckInterval = 500ms;
constexpr Duration kHealthReportLifetime = 2s;
constexpr uint32_t kReturnDoublingsMax = 6;
/// After this long without symptoms, an eviction is no relapse.
constexpr Duration kRelapseWindow = 10min;
/// A shorter series of stalls is a burst: it is over before moving work would pay. After two
/// bursts of a role within kRelapseWindow, stalls must last this long.
constexpr Duration kBurstDurationMax = 2s;

constexpr Duration kMeanWindow = 1min;
/// A node is noisy for kRelapseWindow after its mean stall share exceeded kNoisyShareMin and
/// kNoisyMedianFactor times the median.
constexpr float kNoisyShareMin = 0.015F;
constexpr float kNoisyMedianFactor = 1.5F;
/// Where a role shares its cores, the host's load causes smaller differences by chance.
constexpr float kSharedCoreMeanWeight = 0.25F;
/// At the limit of noisy nodes, one replaces another with this multiple of its mean stall share.
constexpr float kNoisyReplacementFactor = 3;

Duration get_backoff(Duration duration_min, uint32_t relapse_count) {
  return duration_min * (1 << std::min(relapse_count, kReturnDoublingsMax));
}

/// Returns the nodes that are in service.
auto group_nodes_by_role(const pb::ClusterMap& map) {
  std::map<pb::NodeRole, std::vector<const pb::NodeEntry*>> roles;
  for (const pb::NodeEntry& node : map.nodes()) {
    if (node.is_alive() && !node.is_draining()) {
      roles[node.description().role()].push_back(&node);
    }
  }
  return roles;
}

/// A third is one of three zones.
size_t get_evicted_count_max(size_t node_count) {
  return std::min((node_count + 2) / 3, node_count - 1);
}

/// Rounding up marks two of four simulators, and only a second mark moves a replica.
size_t get_noisy_count_max(pb::NodeRole role, size_t node_count) {
  return (node_count + (role == pb::NODE_ROLE_SIMULATOR ? 2 : 0)) / 3;
}

void end_eviction(NodeId node_id, pb::Eviction& eviction) {
  record_coverage("controller.eviction_ended");
  spdlog::info("node_id={} is no longer evicted", node_id);
  eviction.clear_reason();
}

void set_noisy(NodeId node_id, pb::Eviction& eviction, bool is_noisy) {
  spdlog::info("node_id={} is {}", node_id, is_noisy ? "noisy" : "no longer noisy");
  eviction.set_is_noisy(is_noisy);
}

}  // namespace

void OutlierDetector::adopt_evictions(const pb::ClusterMap& map, Instant now) {
  for (const pb::NodeEntry& node : map.nodes()) {
    if (const NodeId node_id{node.description().node_id()};
        node.has_eviction() || nodes_.contains(node_id)) {
      NodeHealth& health = nodes_[node_id];
      health.eviction = node.eviction();
      health.impaired_at = now;
      health.noisy_at = node.eviction().is_noisy() ? now : Instant::min();
      health.mean_stall_share = node.eviction().is_noisy() ? kNoisyShareMin : 0;
      deadline_ = now + kComparisonInterval;
    }
  }
}

void OutlierDetector::record_report(NodeId node_id, const pb::HealthReport& report, Instant now) {
  NodeHealth& health = nodes_[node_id];
  if (report.suspension_share() <= kStallShareMax) {
    health.suspended_since = kNever;
  } else if (health.suspended_since == kNever ||
             health.reported_at <= now - kHealthReportLifetime) {
    health.suspended_since = now;
  }
  health.report = report;
  health.reported_at = now;
  deadline_ = std::min(deadline_, now + kComparisonInterval / 2);
}

void OutlierDetector::record_disconnection(const pb::NodeEntry& node, Instant now) {
  if (!node.is_draining()) {
    nodes_[{node.description().node_id()}].disconnections.add_outage(now);
    deadline_ = std::min(deadline_, now + kExpiryCheckInterval);
  }
}

void OutlierDetector::write_eviction(pb::NodeEntry& node) const {
  if (const auto health = nodes_.find({node.description().node_id()});
      health != nodes_.end() &&
      (health->second.eviction.count() > 0 || health->second.eviction.is_noisy())) {
    *node.mutable_eviction() = health->second.eviction;
  }
}

bool OutlierDetector::update_evictions(const pb::ClusterMap& map, Instant now) {
  deadline_ = nodes_.empty() ? kNever : now + kExpiryCheckInterval;
  bool has_changed = false;
  for (const auto& [role, nodes] : group_nodes_by_role(map)) {
    const bool marks_noisy_nodes =
        map.cluster_version() >= kSecondClusterVersion &&
        (role == pb::NODE_ROLE_SEQUENCER || role == pb::NODE_ROLE_SIMULATOR);
    // Marks keep two replicas of each arena on quiet simulators, which mask the third's stalls.
    const bool evicts_for_stalls = !marks_noisy_nodes || role != pb::NODE_ROLE_SIMULATOR;
    has_changed |= update_role(nodes, evicts_for_stalls, role_histories_[role], now);
    if (marks_noisy_nodes) {
      has_changed |= update_noisy_nodes(nodes, role_histories_[role], now);
    }
  }
  updated_at_ = now;
  return expire_evictions(now) || has_changed;
}

bool OutlierDetector::enforce_limits(const pb::ClusterMap& map) {
  bool has_changed = false;
  for (const auto& [role, nodes] : group_nodes_by_role(map)) {
    for (size_t count = count_evictions(nodes); count > get_evicted_count_max(nodes.size());
         --count) {
      has_changed |= end_oldest_eviction(nodes, kNever);
    }
    const auto role_size = static_cast<size_t>(std::ranges::count(
        map.nodes(), role, [](const pb::NodeEntry& node) { return node.description().role(); }));
    // A third of the nodes in service is rounded up, so that a peer's restart rarely ends a mark.
    has_changed |= limit_noisy_nodes(
        nodes, std::min((nodes.size() + 2) / 3, get_noisy_count_max(role, role_size)));
  }
  return has_changed;
}

size_t OutlierDetector::count_evictions(const Nodes& nodes) const {
  return static_cast<size_t>(std::ranges::count_if(nodes, [this](const pb::NodeEntry* node) {
    const auto entry = nodes_.find({node->description().node_id()});
    return entry != nodes_.end() && entry->second.eviction.reason() != pb::EVICTION_REASON_NONE;
  }));
}

bool OutlierDetector::limit_noisy_nodes(const Nodes& nodes, size_t count_max) {
  std::vector<std::pair<float, NodeId>> shares;
  for (const pb::NodeEntry* node : nodes) {
    if (const auto entry = nodes_.find({node->description().node_id()});
        entry != nodes_.end() && entry->second.eviction.is_noisy()) {
      shares.emplace_back(entry->second.mean_stall_share, entry->first);
    }
  }
  std::ranges::sort(shares);
  for (size_t index = 0; index + count_max < shares.size(); ++index) {
    const NodeId node_id = shares[index].second;
    set_noisy(node_id, nodes_.at(node_id).eviction, false);
  }
  return shares.size() > count_max;
}

OutlierDetector::Symptoms OutlierDetector::get_symptoms(const pb::NodeEntry& node,
                                                        Instant now) const {
  const auto entry = nodes_.find({node.description().node_id()});
  if (entry == nodes_.end()) {
    return {};
  }
  const NodeHealth& health = entry->second;
  const pb::HealthReport& report = health.reported_at > now - kHealthReportLifetime
                                       ? health.report
                                       : pb::HealthReport::default_instance();
  return {report.stall_share(), report.loss_share(),
          static_cast<float>(
              std::max(report.outage_count(), health.disconnections.count_outages(now)))};
}

pb::EvictionReason OutlierDetector::find_reason(const Symptoms& symptoms, const Symptoms& median) {
  if (symptoms.stall_share > std::max(kStallShareMax, kMedianFactor * median.stall_share)) {
    return pb::EVICTION_REASON_STALLS;
  }
  if (symptoms.loss_share > std::max(kLossShareMax, kMedianFactor * median.loss_share)) {
    return pb::EVICTION_REASON_PACKET_LOSS;
  }
  return symptoms.outage_count > std::max(kOutageCountMax, kMedianFactor * median.outage_count)
             ? pb::EVICTION_REASON_FLAPPING
             : pb::EVICTION_REASON_NONE;
}

void OutlierDetector::track_stalls(NodeHealth& health, bool is_outlier, float stall_share,
                                   RoleHistory& history, Instant now) {
  if (is_outlier) {
    health.stalling_since = std::min(health.stalling_since, now);
  } else if (health.stalling_since != kNever && stall_share <= kStallShareMax / 2) {
    if (now - std::exchange(health.stalling_since, kNever) < kBurstDurationMax) {
      history.burst_times = {history.burst_times[1], now};
    }
  }
}

bool OutlierDetector::update_role(const Nodes& nodes, bool evicts_for_stalls, RoleHistory& history,
                                  Instant now) {
  std::vector<Symptoms> all_symptoms;
  std::map<uint64_t, size_t> cpu_set_sizes;
  for (const pb::NodeEntry* node : nodes) {
    all_symptoms.push_back(get_symptoms(*node, now));
    ++cpu_set_sizes[node->load().cpu_set_id()];
  }
  // The lower median of all nodes is the upper median of an outlier's peers.
  Symptoms median;
  for (const auto field :
       {&Symptoms::stall_share, &Symptoms::loss_share, &Symptoms::outage_count}) {
    const auto middle = all_symptoms.begin() + (std::ssize(all_symptoms) - 1) / 2;
    std::ranges::nth_element(all_symptoms, middle, {}, field);
    median.*field = (*middle).*field;
  }
  const size_t evicted_count_max = get_evicted_count_max(nodes.size());
  size_t evicted_count = count_evictions(nodes);
  bool has_changed = false;
  const auto mean_weight =
      static_cast<float>(to_milliseconds(std::min(now - updated_at_, kExpiryCheckInterval)) /
                         to_milliseconds(kMeanWindow));

  for (const pb::NodeEntry* node : nodes) {
    const auto entry = nodes_.find({node->description().node_id()});
    if (entry == nodes_.end()) {
      continue;
    }
    auto& [node_id, health] = *entry;
    Symptoms symptoms = get_symptoms(*node, now);
    const bool is_cpu_stolen = health.report.stolen_share() > kStolenShareMax;
    float share_weight = 1;
    // Work that moves to a peer on the same cores would wait for them too.
    if (const uint64_t cpu_set_id = node->load().cpu_set_id();
        cpu_set_id != 0 && 2 * cpu_set_sizes[cpu_set_id] > nodes.size()) {
      // Stolen time comes in bursts, or else raises the median too.
      const bool is_sustained =
          health.suspended_since != kNever &&
          health.reported_at - health.suspended_since >= kSustainedSuspensionMin;
      const float stolen_share = is_sustained ? 0 : health.report.stolen_share();
      symptoms.stall_share =
          std::min(symptoms.stall_share, health.report.suspension_share() - stolen_share);
      share_weight = kSharedCoreMeanWeight;
    }
    health.mean_stall_share += mean_weight * (share_weight * std::max(symptoms.stall_share, 0.0F) -
                                              health.mean_stall_share);
    if (find_reason(symptoms, {}) != pb::EVICTION_REASON_NONE) {
      health.impaired_at = now;
    }
    const pb::EvictionReason reason = find_reason(symptoms, median);
    health.outlier_since =
        reason == pb::EVICTION_REASON_NONE ? kNever : std::min(health.outlier_since, now);
    const bool is_outlier =
        reason != pb::EVICTION_REASON_NONE && now - health.outlier_since >= kComparisonInterval;
    const bool has_stalls = reason == pb::EVICTION_REASON_STALLS;
    track_stalls(health, is_outlier && has_stalls, symptoms.stall_share, history, now);
    if (reason != pb::EVICTION_REASON_NONE && !is_outlier) {
      deadline_ = std::min(deadline_, health.outlier_since + kComparisonInterval);
    }
    if (!is_outlier || (has_stalls && history.burst_times[0] > now - kRelapseWindow &&
                        now - health.stalling_since < kBurstDurationMax)) {
      continue;
    }
    // Restarts say nothing about a host's noise, and their eviction doubles with each relapse.
    if (reason != pb::EVICTION_REASON_FLAPPING) {
      health.noisy_at = now;
    }
    if (health.eviction.reason() != pb::EVICTION_REASON_NONE ||
        (has_stalls && !evicts_for_stalls)) {
      continue;
    }
    // A lasting outlier need not wait for the backoff of a node that has recovered. Its own wait
    // doubles with each relapse, so that two nodes cannot keep displacing each other.
    if (evicted_count == evicted_count_max &&
        now - std::min(health.outlier_since, health.stalling_since) >=
            get_backoff(kBurstDurationMax, health.eviction.count()) &&
        end_oldest_eviction(nodes, now - kReturnDelayMin)) {
      --evicted_count;
    }
    if (evicted_count < evicted_count_max) {
      ++evicted_count;
      has_changed = true;
      health.eviction.set_reason(has_stalls && is_cpu_stolen ? pb::EVICTION_REASON_STOLEN_CPU
                                                             : reason);
      health.eviction.set_count(health.eviction.count() + 1);
      record_coverage("controller.eviction");
      spdlog::warn("evicting node_id={} for reason={}: {}", node_id,
                   get_reason_name(health.eviction.reason()), health.report.ShortDebugString());
    }
  }
  return has_changed;
}

bool OutlierDetector::update_noisy_nodes(const Nodes& nodes, RoleHistory& history, Instant now) {
  std::vector<std::pair<float, NodeId>> shares;
  size_t noisy_count = 0;
  for (const pb::NodeEntry* node : nodes) {
    const NodeId node_id{node->description().node_id()};
    const auto entry = nodes_.find(node_id);
    shares.emplace_back(entry == nodes_.end() ? 0 : entry->second.mean_stall_share, node_id);
    if (entry != nodes_.end() && entry->second.eviction.is_noisy()) {
      ++noisy_count;
    } else if (node->description().role() == pb::NODE_ROLE_SEQUENCER &&
               !check_sequencer_capacity(*node)) {
      history.saturated_at = now;
    }
  }
  std::ranges::sort(shares);
  const float threshold =
      std::max(kNoisyShareMin, kNoisyMedianFactor * shares[(shares.size() - 1) / 2].first);
  // The noisiest candidate and the quietest noisy node.
  auto candidate = nodes_.end();
  auto quietest = nodes_.end();
  for (const auto& [share, node_id] : shares) {
    const auto entry = nodes_.find(node_id);
    if (entry == nodes_.end()) {
      continue;
    }
    NodeHealth& health = entry->second;
    if (share > threshold) {
      health.noisy_at = now;
    }
    if (!health.eviction.is_noisy()) {
      candidate = health.noisy_at > now - kMeanWindow ? entry : candidate;
    } else if (quietest == nodes_.end()) {
      quietest = entry;
    }
  }
  // Saturated sequencers need all their peers.
  const size_t noisy_count_max =
      history.saturated_at > now - kRelapseWindow
          ? 0
          : get_noisy_count_max(nodes.front()->description().role(), nodes.size());
  if (candidate != nodes_.end() && noisy_count < noisy_count_max) {
    set_noisy(candidate->first, candidate->second.eviction, true);
    return true;
  }
  if (quietest != nodes_.end() &&
      (noisy_count_max == 0 ||
       (candidate != nodes_.end() &&
        candidate->second.mean_stall_share >
            std::max(kNoisyShareMin,
                     kNoisyReplacementFactor * quietest->second.mean_stall_share)))) {
    set_noisy(quietest->first, quietest->second.eviction, false);
    return true;
  }
  return false;
}

bool OutlierDetector::end_oldest_eviction(const Nodes& nodes, Instant impaired_at_max) {
  auto oldest = nodes_.end();
  Instant time = kNever;
  for (const pb::NodeEntry* node : nodes) {
    const auto entry = nodes_.find({node->description().node_id()});
    if (entry != nodes_.end() && entry->second.eviction.reason() != pb::EVICTION_REASON_NONE &&
        entry->second.impaired_at < time) {
      oldest = entry;
      time = entry->second.impaired_at;
    }
  }
  if (oldest == nodes_.end() || time > impaired_at_max) {
    return false;
  }
  end_eviction(oldest->first, oldest->second.eviction);
  return true;
}

bool OutlierDetector::expire_evictions(Instant now) {
  bool has_changed = false;
  for (auto& [node_id, health] : nodes_) {
    pb::Eviction& eviction = health.eviction;
    if (eviction.reason() != pb::EVICTION_REASON_NONE &&
        health.impaired_at <= now - get_backoff(kReturnDelayMin, eviction.count() - 1)) {
      end_eviction(node_id, eviction);
      has_changed = true;
    } else if (eviction.count() > 0 && health.impaired_at <= now - kRelapseWindow) {
      eviction.clear_count();
      has_changed = true;
    }
    if (eviction.is_noisy() && health.noisy_at <= now - kRelapseWindow) {
      set_noisy(node_id, eviction, false);
      has_changed = true;
    }
  }
  std::erase_if(nodes_, [&](const auto& entry) {
    const NodeHealth& health = entry.second;
    return health.eviction.count() == 0 && !health.eviction.is_noisy() &&
           health.mean_stall_share < kNoisyShareMin / 100 &&
           health.reported_at <= now - kHealthReportLifetime &&
           health.disconnections.count_outages(now) == 0;
  });
  return has_changed;
}

}  // namespace tickarena
