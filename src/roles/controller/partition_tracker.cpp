#include "roles/controller/partition_tracker.hpp"

#include <spdlog/spdlog.h>

#include <algorithm>

namespace tickarena {
namespace {

/// Makes `partition` describe the log of `member`.
void adopt_log(const pb::MemberReport& member, pb::PartitionEntry& partition) {
  spdlog::warn("partition_id={} was missing from the controller's log, and is on nodes [{}]",
               partition.partition_id(), fmt::join(member.voter_ids(), ", "));
  auto node_ids = member.voter_ids();
  for (const uint32_t node_id : partition.desired_node_ids()) {
    if (std::ranges::count(node_ids, node_id) == 0) {
      node_ids.Add(node_id);
    }
  }
  node_ids.Truncate(partition.desired_node_ids_size());
  *partition.mutable_desired_node_ids() = node_ids;
  if (member.log_id() != partition.log_id()) {
    partition.clear_recovery_plan();
  }
  partition.set_log_id(member.log_id());
  partition.set_phase(pb::PARTITION_PHASE_ESTABLISHED);
}

}  // namespace

void PartitionTracker::record_report(NodeId node_id, const pb::NodeReport& report) {
  forget_node(node_id);
  const uint32_t last_id = std::max(last_partition_id_.value, report.last_partition_id());
  for (const pb::MemberReport& member : report.members()) {
    members_[{member.partition_id()}][node_id] = member;
    reported_ids_[node_id].push_back({member.partition_id()});
  }
  last_partition_id_ = {std::min<uint32_t>(last_id, kPartitionIdLimit - 1)};
}

void PartitionTracker::forget_node(NodeId node_id) {
  for (const PartitionId partition_id : reported_ids_[node_id]) {
    members_[partition_id].erase(node_id);
  }
  reported_ids_.erase(node_id);
}

const PartitionTracker::Members& PartitionTracker::get_members(
    const pb::PartitionEntry& partition) const {
  static const Members no_members;
  const auto entry = members_.find({partition.partition_id()});
  return entry == members_.end() ? no_members : entry->second;
}

bool PartitionTracker::has_log(const pb::PartitionEntry& partition) const {
  return std::ranges::any_of(get_members(partition), [&](const auto& entry) {
    return entry.second.log_id() == partition.log_id();
  });
}

std::optional<NodeId> PartitionTracker::find_better_member(const pb::PartitionEntry& partition,
                                                           const pb::RecoveryPlan& request) const {
  for (const auto& [node_id, member] : get_members(partition)) {
    if (node_id.value != request.survivor_id() && member.log_id() == request.log_id() &&
        (member.is_leader() || std::pair(member.last_term(), member.last_index()) >
                                   std::pair(request.last_term(), request.last_index()))) {
      return node_id;
    }
  }
  return std::nullopt;
}

bool PartitionTracker::has_leader(const pb::PartitionEntry& partition) const {
  return std::ranges::any_of(get_members(partition), [&](const auto& entry) {
    return entry.second.log_id() == partition.log_id() &&
           (entry.second.is_leader() || entry.second.has_payloads());
  });
}

Duration PartitionTracker::measure_leaderless_duration(const pb::PartitionEntry& partition,
                                                       Instant now) {
  Attempt& attempt = attempts_[{partition.partition_id()}];
  if (const bool is_led = has_leader(partition); is_led || attempt.log_id != partition.log_id()) {
    attempt = {partition.log_id(), now, is_led};
  }
  return now - attempt.start_time;
}

void PartitionTracker::add_phase_changes(const PartitionEntries& partitions,
                                         pb::ControllerUpdate& update,
                                         Instant leader_time_min) const {
  const auto had_leader = [&](const pb::PartitionEntry& partition) {
    const auto attempt = attempts_.find({partition.partition_id()});
    return attempt != attempts_.end() && attempt->second.log_id == partition.log_id() &&
           attempt->second.has_had_leader && attempt->second.start_time > leader_time_min;
  };
  // Pending partitions are established together, so that the ids in the map have no gaps.
  const bool can_establish = std::ranges::all_of(partitions, [&](const auto& entry) {
    return entry.second.phase() != pb::PARTITION_PHASE_PENDING || has_leader(entry.second) ||
           had_leader(entry.second);
  });
  for (const auto& [partition_id, partition] : partitions) {
    const bool is_pending = partition.phase() == pb::PARTITION_PHASE_PENDING;
    if (is_pending && partition_id <= last_partition_id_) {
      pb::PartitionEntry& changed = *update.add_partitions() = partition;
      changed.set_phase(pb::PARTITION_PHASE_UNIDENTIFIED);
      changed.clear_is_first();
      changed.set_log_id(get_next_attempt({partition.log_id()}).value);
    } else if (is_pending && can_establish) {
      (*update.add_partitions() = partition).set_phase(pb::PARTITION_PHASE_ESTABLISHED);
    } else if (partition.phase() == pb::PARTITION_PHASE_UNIDENTIFIED) {
      const Members& members = get_members(partition);
      // Only a forced recovery starts the named log.
      const auto member = std::ranges::find_if(members, [&](const auto& entry) {
        return entry.second.has_payloads() ||
               !is_earlier_attempt({entry.second.log_id()}, {partition.log_id()});
      });
      if (member != members.end()) {
        adopt_log(member->second, *update.add_partitions() = partition);
      }
    }
  }
}

}  // namespace tickarena
