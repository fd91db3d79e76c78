// The part of ClusterClient that announces and tracks the partitions' leaders.

#include <spdlog/spdlog.h>

#include "cluster/cluster_client.hpp"

namespace tickarena {

std::optional<NodeId> ClusterClient::find_leader(PartitionId partition_id) const {
  const auto leader = leaders_.find(partition_id);
  return leader == leaders_.end() ? std::nullopt : leader->second.node_id;
}

std::optional<NodeId> ClusterClient::find_known_leader(PartitionId partition_id) const {
  if (const std::optional<NodeId> leader_id = find_leader(partition_id)) {
    return leader_id;
  }
  const pb::PartitionEntry* partition = find_partition(partition_id);
  const NodeId leader_id{partition == nullptr ? 0 : partition->leader_node_id()};
  const bool would_have_announced =
      leader_id == network_.get_node_id() || greeting_sender_ids_.contains(leader_id);
  return leader_id != NodeId{} && !would_have_announced && is_reachable(leader_id)
             ? std::optional(leader_id)
             : std::nullopt;
}

Term ClusterClient::get_leader_term(PartitionId partition_id) const {
  if (!find_leader(partition_id) && find_known_leader(partition_id)) {
    return {find_partition(partition_id)->leader_term()};
  }
  return leaders_.contains(partition_id) ? leaders_.at(partition_id).term : Term{};
}

Instant ClusterClient::get_leader_start_time(PartitionId partition_id) const {
  return get_process_start_time(find_leader(partition_id).value_or(NodeId{}));
}

void ClusterClient::announce_leadership(PartitionId partition_id, Term term, bool is_leader,
                                        const std::vector<pb::TermEnd>& term_ends) {
  pb::ClusterMessage message;
  pb::LeaderAnnouncement& announcement = *message.mutable_announcement();
  announcement.set_partition_id(partition_id.value);
  announcement.set_term(term.value);
  announcement.set_is_leader(is_leader);
  announcement.set_process_started_at_ns(start_time_.time_since_epoch().count());
  announcement.mutable_term_ends()->Assign(term_ends.begin(), term_ends.end());
  broadcast(message);
  if (is_leader && !map_.pending_partitions().empty()) {
    // The report establishes a pending partition.
    next_report_time_ = {};
  }
  if (is_leader) {
    own_announcements_[partition_id] = message;
  } else {
    own_announcements_.erase(partition_id);
    if (partition_id == kControllerPartitionId) {
      map_sender_.stop_publishing();
    }
  }
}

void ClusterClient::request_term_end(PartitionId partition_id, Term term) {
  pb::ClusterMessage message;
  message.mutable_term_end_query()->set_partition_id(partition_id.value);
  message.mutable_term_end_query()->set_term(term.value);
  broadcast(std::move(message));
}

void ClusterClient::record_process_start(NodeId node_id,
                                         const pb::LeaderAnnouncement& announcement) {
  ProcessStart& start = process_starts_[node_id];
  const int64_t peer_time_ns = announcement.process_started_at_ns();
  if (!announcement.has_process_started_at_ns()) {
    start = {};
  } else if (start.peer_time_ns != peer_time_ns || !start.local_time) {
    start = {peer_time_ns, network_.convert_peer_time(node_id, make_instant(peer_time_ns))};
  }
}

Instant ClusterClient::get_process_start_time(NodeId node_id) const {
  const auto start = process_starts_.find(node_id);
  return start == process_starts_.end() ? Instant::min()
                                        : start->second.local_time.value_or(Instant::min());
}

bool ClusterClient::holds_ticks() const {
  return description_.role() == pb::NODE_ROLE_SIMULATOR ||
         description_.role() == pb::NODE_ROLE_ROUTER;
}

bool ClusterClient::detect_rollback(NodeId node_id, const pb::LeaderAnnouncement& announcement) {
  if (!holds_ticks() || !announcement.is_leader() || !announcement.has_process_started_at_ns()) {
    return false;
  }
  const PartitionId partition_id{announcement.partition_id()};
  // The terms of a partition that is not established begin again with each attempt to create it.
  const Instant start_time =
      partition_id == kControllerPartitionId || find_partition(partition_id) != nullptr
          ? get_process_start_time(node_id)
          : Instant::min();
  return rollback_detector_.add_leader(partition_id, {announcement.term()}, start_time,
                                       environment_.get_time());
}

void ClusterClient::record_announcement(NodeId node_id,
                                        const pb::LeaderAnnouncement& announcement) {
  const PartitionId partition_id{announcement.partition_id()};
  record_process_start(node_id, announcement);
  if (detect_rollback(node_id, announcement)) {
    spdlog::warn(
        "node_id={} leads partition_id={} in the past term={}, so the sequencers' disks were "
        "rolled back; discarding all replicas and views",
        node_id, partition_id, announcement.term());
    discard_derived_state();
    return;
  }
  for (const pb::TermEnd& term_end : announcement.term_ends()) {
    term_ends_.add_term_end(term_end);
  }
  const Leader announced{Term{announcement.term()},
                         announcement.is_leader() ? std::optional(node_id) : std::nullopt};
  Leader& leader = leaders_[partition_id];
  // Any leader is better than none: after a forced recovery the term can be lower than before.
  const bool is_newer = announcement.is_leader() ? !leader.node_id || announced.term >= leader.term
                                                 : leader.node_id == node_id;
  if (is_newer && announced != leader) {
    leader = announced;
    notify_leader_changed(partition_id);
  }
}

void ClusterClient::notify_leader_changed(PartitionId partition_id) {
  if (partition_id == kControllerPartitionId) {
    retain_map_state(leaders_[partition_id].term);
    next_report_time_ = {};
    can_omit_report_ = false;
    unconfirmed_map_.reset();
  }
  for (ClusterObserver* observer : observers_) {
    observer->on_leader_changed(partition_id);
  }
}

}  // namespace tickarena
