#include "app/node/operator_service.hpp"

#include "base/node_identity.hpp"
#include "proto/operator.pb.h"

namespace tickarena {
namespace {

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

OperatorService::OperatorService(PeerNetwork& network, LogHost& log_host)
    : network_(network), log_host_(log_host) {
  network_.add_handler(Channel::kOperator, *this);
}

void OperatorService::on_peer_message(NodeId node_id, Channel /*channel*/, ByteView message) {
  pb::OperatorRequest request;
  // Another node's certificate does not entitle it to force a recovery.
  if (!is_operator_id(node_id) ||
      !request.ParseFromArray(message.data(), static_cast<int>(message.size()))) {
    network_.reset_link(node_id);
    return;
  }
  pb::OperatorReply reply;
  if (request.has_force_recovery()) {
    const auto report =
        log_host_.force_recovery(PartitionId{request.force_recovery().partition_id()},
                                 /*is_dry_run=*/!request.force_recovery().accepts_data_loss());
    reply.set_is_refused(!report);
    reply.set_description(report ? report->description : report.error().message);
  }
  for (const PartitionStatus& status : log_host_.get_statuses()) {
    write_member(status, *reply.add_members());
  }
  network_.send(node_id, Channel::kOperator, reply);
}

}  // namespace tickarena
