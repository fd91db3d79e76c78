#include "roles/simulator/leader_links.hpp"

#include <set>

namespace tickarena {
namespace {

/// No viewer waits for a hash report, so all reports of a tick period share one write.
constexpr Duration kReportInterval = 15ms;

}  // namespace

bool LeaderLinks::set_leader(PartitionId partition_id, Term term, NodeId node_id) {
  Leader& leader = leaders_[partition_id];
  if (term < leader.term) {
    return false;
  }
  leader = {term, node_id};
  return true;
}

void LeaderLinks::remove_node(NodeId node_id) {
  batches_.erase(node_id);
  for (auto& [partition_id, leader] : leaders_) {
    if (leader.node_id == node_id) {
      leader.node_id.reset();
    }
  }
}

std::optional<NodeId> LeaderLinks::find_leader(ArenaId arena_id) const {
  const auto entry = leaders_.find(get_partition_id(arena_id));
  return entry == leaders_.end() ? std::nullopt : entry->second.node_id;
}

void LeaderLinks::send_message(ArenaId arena_id, const pb::SimulatorMessage& message, Lane lane) {
  if (const std::optional<NodeId> node_id = find_leader(arena_id)) {
    network_.send(*node_id, Channel::kReplica, message, lane);
  }
}

void LeaderLinks::send_load(const pb::SimulatorLoad& load) {
  pb::SimulatorMessage message;
  *message.mutable_load() = load;
  std::set<NodeId> node_ids;
  for (const auto& [partition_id, leader] : leaders_) {
    if (leader.node_id) {
      node_ids.insert(*leader.node_id);
    }
  }
  for (const NodeId node_id : node_ids) {
    network_.send(node_id, Channel::kReplica, message);
  }
}

void LeaderLinks::send_divergence_report(const ReplicaKey& key, Tick tick,
                                         const std::string& description) {
  pb::SimulatorMessage message;
  pb::DivergenceReport& report = *message.mutable_divergence_report();
  write_replica_key(key, report);
  report.set_tick(tick.value);
  report.set_description(description);
  send_message(key.arena_id, message);
}

void LeaderLinks::send_isolated_run_notice(const ReplicaKey& key, bool is_finished) {
  pb::SimulatorMessage message;
  pb::IsolatedRunNotice& notice = *message.mutable_isolated_run_notice();
  write_replica_key(key, notice);
  notice.set_is_finished(is_finished);
  send_message(key.arena_id, message);
  network_.flush();
}

pb::HashReport* LeaderLinks::add_hash_report(ArenaId arena_id) {
  const std::optional<NodeId> node_id = find_leader(arena_id);
  if (!node_id) {
    return nullptr;
  }
  has_reports_ = true;
  return batches_[*node_id].mutable_hash_reports()->add_reports();
}

Instant LeaderLinks::poll(Instant now) {
  if (!has_reports_) {
    return kNever;
  }
  if (now < next_flush_time_) {
    return next_flush_time_;
  }
  for (auto& [node_id, message] : batches_) {
    if (!message.hash_reports().reports().empty()) {
      network_.send(node_id, Channel::kReplica, message);
      // Clearing the batch instead of the message keeps the reports' memory.
      message.mutable_hash_reports()->Clear();
    }
  }
  has_reports_ = false;
  next_flush_time_ = now + kReportInterval;
  return kNever;
}

}  // namespace tickarena
