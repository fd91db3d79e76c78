#include "roles/sequencer/log_supervisor.hpp"

#include <algorithm>

namespace tickarena {
namespace {

/// Lets a link reopen before leadership moves.
constexpr Duration kIsolationDelay = 400ms;

}  // namespace

LogSupervisor::LogSupervisor(Environment& environment, ClusterClient& cluster, LogHost& log_host)
    : environment_(environment),
      cluster_(cluster),
      log_host_(log_host),
      linked_at_(environment.get_time()) {
  cluster.add_observer(*this);
}

void LogSupervisor::add_load(pb::NodeReport& report) {
  update_penalty();
  pb::NodeLoad& load = *report.mutable_load();
  load.set_is_degraded(!log_host_.is_healthy());
  if (load.is_degraded()) {
    load.set_problem("the log is recovering or cannot be written; see `tickarena log status`");
  }
  for (const PartitionStatus& status : log_host_.get_statuses()) {
    const bool is_arena_partition = status.partition_id != kControllerPartitionId;
    load.set_member_count(load.member_count() + (is_arena_partition ? 1 : 0));
    load.set_leader_count(load.leader_count() + (status.role == MemberRole::kLeader ? 1 : 0));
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

std::string LogSupervisor::find_member_problem(const PartitionStatus& status) const {
  if (!status.problem.empty()) {
    return status.problem;
  }
  const uint32_t node_id = cluster_.get_description().node_id();
  const pb::PartitionEntry* partition = cluster_.find_partition(status.partition_id);
  const bool is_desired =
      partition == nullptr || std::ranges::count(partition->desired_node_ids(), node_id) > 0;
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
  }
  log_host_.set_leadership_penalty(penalty);
}

}  // namespace tickarena
