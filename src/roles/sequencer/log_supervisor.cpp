#include "roles/sequencer/log_supervisor.hpp"

#include <algorithm>
#include <utility>

#include "cluster/eviction.hpp"

namespace tickarena {
namespace {

/// Lets a link reopen before leadership moves.
constexpr Duration kIsolationDelay = 400ms;
/// One second of ticks. If another member stops, commits wait until this one has caught up.
constexpr uint64_t kReadyLagEntryCountMax = kTicksPerSecond;

std::vector<NodeId> convert_node_ids(const google::protobuf::RepeatedField<uint32_t>& values) {
  std::vector<NodeId> node_ids;
  node_ids.reserve(values.size());
  for (const uint32_t value : values) {
    node_ids.push_back({value});
  }
  return node_ids;
}

void write_member(const PartitionStatus& status, pb::MemberReport& member) {
  member.set_partition_id(status.partition_id.value);
  member.set_log_id(status.log_id.value);
  for (const NodeId node_id : status.voter_ids) {
    member.add_voter_ids(node_id.value);
  }
  member.set_is_leader(status.role == MemberRole::kLeader && status.commit_index != LogIndex{});
  member.set_has_payloads(status.has_payloads);
  if (status.role != MemberRole::kFailed && !status.is_blocked_by_disk) {
    member.set_last_term(status.last_term.value);
    member.set_last_index(status.last_index.value);
  }
}

}  // namespace

LogSupervisor::LogSupervisor(Environment& environment, ClusterClient& cluster, LogHost& log_host)
    : environment_(environment),
      cluster_(cluster),
      log_host_(log_host),
      linked_at_(environment.get_time()) {
  cluster.add_observer(*this);
  cluster.set_history_store(log_host);
  watch_controller_hosts();
}

void LogSupervisor::watch_controller_hosts() {
  // Controller hosts with empty directories must not begin a history beside this node's.
  for (const ControllerAddress& controller : cluster_.get_controllers()) {
    log_host_.watch_peer(controller.node_id);
  }
}

void LogSupervisor::on_map_changed() {
  if (const bool is_node_evicted =
          is_evicted(cluster_.find_node({cluster_.get_description().node_id()}));
      std::exchange(is_evicted_, is_node_evicted) != is_node_evicted) {
    update_penalty();
  }
  const pb::ClusterMap& map = cluster_.get_map();
  log_host_.set_sparse(map.is_sparse());
  for (const auto* entries : {&map.partitions(), &map.pending_partitions()}) {
    for (const pb::PartitionEntry& entry : *entries) {
      const PartitionId partition_id{entry.partition_id()};
      const auto phase = static_cast<PartitionPhase>(entry.phase());
      if (partition_id == kControllerPartitionId) {
        continue;
      }
      log_host_.set_log_id(partition_id, {entry.log_id()}, phase);
      if (entry.has_recovery_plan()) {
        log_host_.add_plan(entry.recovery_plan());
      }
      for (const pb::RecoveryRefusal& refusal : entry.recovery_refusals()) {
        log_host_.handle_refusal(partition_id, refusal);
      }
      // The desired voters of an unidentified partition are provisional.
      if (phase == PartitionPhase::kUnidentified) {
        if (const auto status = log_host_.get_status(partition_id);
            status && status->log_id.value != entry.log_id()) {
          continue;
        }
      }
      log_host_.set_desired_voters(partition_id, convert_node_ids(entry.desired_node_ids()));
      if (phase == PartitionPhase::kPending) {
        log_host_.create_partition(partition_id, convert_node_ids(entry.initial_node_ids()));
      } else if (entry.has_no_log() && !cluster_.find_leader(partition_id)) {
        log_host_.create_empty_member(partition_id);
      }
    }
  }
}

void LogSupervisor::on_term_end(const pb::TermEnd& term_end) {
  if (const PartitionId partition_id{term_end.partition_id()}; log_host_.get_status(partition_id)) {
    log_host_.record_term_end(partition_id,
                              {{term_end.term()}, {term_end.index()}, term_end.payload_hash()});
  }
}

void LogSupervisor::add_load(pb::NodeReport& report) {
  update_penalty();
  pb::NodeLoad& load = *report.mutable_load();
  load.set_is_degraded(!log_host_.is_healthy());
  load.set_is_disk_unusable(!log_host_.is_disk_working());
  report.set_last_partition_id(log_host_.get_last_partition_id().value);
  add_recovery_plans(report);
  if (load.is_degraded()) {
    load.set_problem("the log is recovering or cannot be written; see `tickarena log status`");
  }
  for (const PartitionStatus& status : log_host_.get_statuses()) {
    const bool is_arena_partition = status.partition_id != kControllerPartitionId;
    load.set_member_count(load.member_count() + (is_arena_partition ? 1 : 0));
    load.set_leader_count(load.leader_count() + (status.role == MemberRole::kLeader ? 1 : 0));
    if (is_arena_partition && status.last_index != LogIndex{}) {
      write_member(status, *report.add_members());
    }
    // A forced recovery may follow, and the nodes that know the answer may restart before it.
    if (is_arena_partition && !status.leader_id && status.last_index > status.commit_index) {
      cluster_.request_term_end(status.partition_id, status.last_term);
    }
    // The log's own configuration can differ from the map's.
    for (const auto* node_ids : {&status.voter_ids, &status.learner_ids, &status.missing_ids}) {
      for (const NodeId node_id : *node_ids) {
        cluster_.use_node(node_id);
      }
    }
    for (const NodeId node_id : status.missing_ids) {
      if (std::ranges::count(report.missing_member_ids(), node_id.value) == 0) {
        report.add_missing_member_ids(node_id.value);
      }
    }
    if (const std::string problem = find_member_problem(status); !problem.empty()) {
      load.set_problem(fmt::format("partition_id={}: {}", status.partition_id, problem));
    }
  }
}

void LogSupervisor::add_recovery_plans(pb::NodeReport& report) const {
  for (pb::RecoveryPlan& request : log_host_.get_plan_requests()) {
    *report.add_recovery_plans() = std::move(request);
  }
  for (pb::RecoveryPlan& plan : log_host_.get_committed_plans()) {
    if (lacks_recovery_plan(cluster_.find_partition({plan.partition_id()}), plan)) {
      *report.add_recovery_plans() = std::move(plan);
    }
  }
}

std::string LogSupervisor::find_member_problem(const PartitionStatus& status) const {
  if (!status.problem.empty()) {
    return status.problem;
  }
  if (status.leader_commit_index.value > status.last_index.value + kReadyLagEntryCountMax) {
    return fmt::format("the member is {} entries behind its leader",
                       status.leader_commit_index.value - status.last_index.value);
  }
  const uint32_t node_id = cluster_.get_description().node_id();
  const pb::PartitionEntry* partition = cluster_.find_partition(status.partition_id);
  const bool is_desired =
      status.partition_id == kControllerPartitionId
          ? std::ranges::count(cluster_.get_controller_hosts().list_desired_ids(),
                               NodeId{node_id}) > 0
          : partition == nullptr || std::ranges::count(partition->desired_node_ids(), node_id) > 0;
  if (is_desired && std::ranges::count(status.voter_ids, NodeId{node_id}) == 0) {
    return "the member is not a voter yet";
  }
  return {};
}

void LogSupervisor::update_penalty() {
  const Instant now = environment_.get_time();
  if (cluster_.reaches_role(pb::NODE_ROLE_SIMULATOR, 2) &&
      cluster_.reaches_role(pb::NODE_ROLE_ROUTER, 1) &&
      cluster_.reaches_role(pb::NODE_ROLE_GATEWAY, 1)) {
    linked_at_ = now;
  }
  LeadershipPenalty penalty = LeadershipPenalty::kNone;
  if (now - linked_at_ > kIsolationDelay) {
    penalty = LeadershipPenalty::kIsolated;
  } else if (cluster_.is_draining()) {
    penalty = LeadershipPenalty::kDraining;
  } else if (is_evicted_) {
    penalty = LeadershipPenalty::kEvicted;
  }
  log_host_.set_leadership_penalty(penalty);
}

}  // namespace tickarena
