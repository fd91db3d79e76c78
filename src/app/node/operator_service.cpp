#include "app/node/operator_service.hpp"

#include <fmt/format.h>

#include "app/node/key_service.hpp"
#include "base/node_identity.hpp"

namespace tickarena {
namespace {

constexpr Duration kDeclarationInterval = 100ms;

std::vector<NodeId> decode_node_ids(const pb::DeclareLostRequest& request) {
  std::vector<NodeId> node_ids;
  for (const uint32_t value : request.node_ids()) {
    node_ids.push_back({value});
  }
  return node_ids;
}

void write_member(const PartitionStatus& status, pb::LogMemberStatus& member) {
  member.set_partition_id(status.partition_id.value);
  member.set_role(std::string(get_role_name(status.role)));
  member.set_term(status.term.value);
  member.set_leader_id(status.leader_id.value_or(NodeId{}).value);
  for (const NodeId voter_id : status.voter_ids) {
    member.add_voter_ids(voter_id.value);
  }
  member.set_last_index(status.last_index.value);
  member.set_commit_index(status.commit_index.value);
  member.set_problem(status.problem);
}

}  // namespace

OperatorService::OperatorService(Environment& environment, PeerNetwork& network,
                                 ClusterClient& cluster, LogHost& log_host)
    : environment_(environment), network_(network), cluster_(cluster), log_host_(log_host) {
  network_.add_handler(Channel::kOperator, *this);
  environment_.add_poller(*this);
}

Result<std::string> OperatorService::declare_lost(const pb::DeclareLostRequest& request) {
  const std::vector<NodeId> node_ids = decode_node_ids(request);
  if (!cluster_.get_sequencer_ids().contains(network_.get_node_id())) {
    return make_error(
        ErrorCode::kUnavailable,
        "node_id={} has no cluster map; run the command on one of the controller hosts [{}]",
        network_.get_node_id(), fmt::join(cluster_.get_sequencer_ids(), ", "));
  }
  for (const NodeId node_id : node_ids) {
    if (!cluster_.get_map().nodes().empty() && !cluster_.get_sequencer_ids().contains(node_id)) {
      return make_error(ErrorCode::kNotFound, "node_id={} is not a sequencer of the cluster",
                        node_id);
    }
    if (cluster_.is_map_current() ? cluster_.is_reachable(node_id) : cluster_.is_linked(node_id)) {
      return make_error(ErrorCode::kInvalidArgument, "node_id={} is running and reachable",
                        node_id);
    }
  }
  const LossReport report = log_host_.declare_lost(node_ids, /*is_dry_run=*/true);
  if (report.partition_ids.empty() && !report.refusals.empty()) {
    return make_error(ErrorCode::kInvalidArgument, "{}", report.refusals.front());
  }
  if (request.accepts_data_loss()) {
    lost_ids_ = node_ids;
    next_declaration_time_ = environment_.get_time();
    declaration_end_ = next_declaration_time_ + kDeclarationDuration;
  }
  return fmt::format(
      "Every partition that waits only for nodes [{}] continues without them; on this sequencer "
      "these are [{}]. "
      "Risk: each lost node counts as a damaged disk. If a remaining sequencer's disk is also "
      "damaged or "
      "restored from an older copy, acknowledged commands may be lost. A lost node that returns "
      "quarantines its data and copies that of the others.",
      fmt::join(node_ids, ", "), fmt::join(report.partition_ids, ", "));
}

Instant OperatorService::poll() {
  if (next_declaration_time_ == kNever || environment_.get_time() < next_declaration_time_) {
    return next_declaration_time_;
  }
  std::erase_if(lost_ids_, [&](NodeId node_id) { return cluster_.is_linked(node_id); });
  if (lost_ids_.empty() || environment_.get_time() >= declaration_end_) {
    return next_declaration_time_ = kNever;
  }
  log_host_.declare_lost(lost_ids_, /*is_dry_run=*/false);
  pb::OperatorRequest request;
  for (const NodeId node_id : lost_ids_) {
    request.mutable_declare_lost()->add_node_ids(node_id.value);
  }
  for (const NodeId node_id : cluster_.get_sequencer_ids()) {
    cluster_.use_node(node_id);
    if (network_.is_connected(node_id)) {
      network_.send(node_id, Channel::kOperator, request);
    }
  }
  return next_declaration_time_ = environment_.get_time() + kDeclarationInterval;
}

Result<std::string> OperatorService::execute_request(const pb::OperatorRequest& request) {
  if (request.has_force_recovery()) {
    return log_host_
        .force_recovery(PartitionId{request.force_recovery().partition_id()},
                        /*is_dry_run=*/!request.force_recovery().accepts_data_loss())
        .map([](const ForcedRecoveryReport& report) { return report.description; });
  }
  return request.has_declare_lost() ? declare_lost(request.declare_lost()) : std::string();
}

void OperatorService::on_peer_message(NodeId node_id, Channel /*channel*/, ByteView message) {
  pb::OperatorRequest request;
  if (!request.ParseFromArray(message.data(), static_cast<int>(message.size()))) {
    network_.reset_link(node_id);
    return;
  }
  // Another node's certificate entitles it only to relay a declared loss, if it is a sequencer.
  if (!is_operator_id(node_id)) {
    if (!request.has_declare_lost()) {
      network_.reset_link(node_id);
    } else if (cluster_.get_sequencer_ids().contains(node_id)) {
      log_host_.declare_lost(decode_node_ids(request.declare_lost()), /*is_dry_run=*/false);
    }
    return;
  }
  if (request.has_key_change()) {
    forward_key_change(network_, cluster_, node_id, request.key_change());
    return;
  }
  const Result<std::string> report = execute_request(request);
  pb::OperatorReply reply;
  reply.set_is_refused(!report);
  reply.set_description(report ? *report : report.error().message);
  for (const PartitionStatus& status : log_host_.get_statuses()) {
    write_member(status, *reply.add_members());
  }
  network_.send(node_id, Channel::kOperator, reply);
}

}  // namespace tickarena
