#include "dst/consensus_monitor.hpp"

#include <algorithm>

namespace tickarena::dst {

void ConsensusMonitor::check_step(Instant now, const std::deque<ArenaRecord>& arenas) {
  for (const SimulatedNode* node : cluster_.select_nodes(NodeRole::kSequencer)) {
    if (node->is_running() && !node->machine->is_paused()) {
      last_running_times_[node->config.node_id] = now;
    } else if (const auto entry = last_running_times_.find(node->config.node_id);
               entry != last_running_times_.end()) {
      // A throttled node pauses within a step.
      entry->second = std::max(entry->second, node->machine->get_paused_at());
    }
  }
  for (const ArenaRecord& arena : arenas) {
    check_partition(now, get_partition_id(arena.arena_id));
    const size_t running_count = std::ranges::count_if(last_running_times_, [&](const auto& entry) {
      return entry.second > arena.newest_acknowledged_send_time;
    });
    if (running_count <= cluster_.get_minority_size()) {
      report_violation({"quorum", fmt::format("arena {} acknowledged a command with {} sequencers "
                                              "running and replication_factor={}",
                                              arena.arena_id, running_count,
                                              cluster_.get_shape().replication_factor)});
    }
  }
}

void ConsensusMonitor::check_partition(Instant now, PartitionId partition_id) {
  auto& samples = commit_samples_[partition_id];
  Position committed = samples.empty() ? Position{} : samples.back().second;
  for (const SimulatedNode* node : cluster_.select_nodes(NodeRole::kSequencer)) {
    const std::optional<PartitionStatus> status = node->find_member_status(partition_id);
    if (!status) {
      continue;
    }
    if (status->commit_index > committed.second) {
      committed = {std::max(committed.first, status->term), status->commit_index};
    }
    if (status->role == MemberRole::kLeader) {
      const NodeId node_id = node->config.node_id;
      const NodeId leader_id =
          leader_ids_.try_emplace({partition_id, status->term}, node_id).first->second;
      if (leader_id != node_id) {
        report_violation({"fork", fmt::format("nodes {} and {} lead partition {} in term {}",
                                              leader_id, node_id, partition_id, status->term)});
      }
    }
  }
  samples.emplace_back(now, committed);
}

Instant ConsensusMonitor::find_last_complete_time(PartitionId partition_id,
                                                  Position last_position) const {
  Instant complete_time{};
  for (const auto& [time, committed] : commit_samples_.at(partition_id)) {
    if (committed <= last_position) {
      complete_time = time;
    }
  }
  return complete_time;
}

void ConsensusMonitor::report_violation(Violation violation) {
  if (std::ranges::count(violations_, violation.checker, &Violation::checker) == 0) {
    violations_.push_back(std::move(violation));
  }
}

}  // namespace tickarena::dst
