// The part of ClusterClient that judges this node's readiness and reports it.

#include <fmt/ranges.h>

#include <algorithm>
#include <utility>

#include "cluster/cluster_client.hpp"

namespace tickarena {
namespace {

/// check_role_counts() needs no more.
constexpr int kResponsiveNodeCountMax = 2;

}  // namespace

Result<void> ClusterClient::check_readiness() const {
  if (is_draining()) {
    return make_error(ErrorCode::kUnavailable, "the node is draining");
  }
  if (!load_.problem().empty()) {
    return make_error(ErrorCode::kUnavailable, "{}", load_.problem());
  }
  return {};
}

void ClusterClient::send_report(Instant now) {
  pb::ControllerMessage message;
  pb::NodeReport& report = *message.mutable_report();
  *report.mutable_description() = description_;
  load_meter_.measure_load(now, *report.mutable_load());
  report.mutable_load()->set_wall_time_unix_s(
      environment_.get_wall_time().time_since_epoch().count());
  report.mutable_load()->set_map_term(map_.term());
  report.mutable_load()->set_map_sequence(map_.sequence());
  report.mutable_load()->set_is_stopping(is_stopping_);
  report.mutable_load()->set_problem(find_problem());
  links_.add_to_report(report);
  report.set_cluster_version(version_);
  for (ClusterObserver* observer : observers_) {
    observer->add_load(report);
  }
  retained_state_.add_to_report(report);
  std::optional<NodeId> controller_id = find_leader(kControllerPartitionId);
  if (foreign_controller_id_) {
    controller_id = foreign_controller_id_;
    report.Clear();
    *report.mutable_description() = description_;
    report.mutable_load()->set_is_degraded(true);
    report.mutable_load()->set_is_disk_unusable(true);
    report.mutable_load()->set_problem(
        "node.data_directory is of another cluster history, such as from before a restore; start "
        "the node on its own directory or an empty one");
  }
  // A controller of release 0.4.0 expects every report.
  report.set_is_idle(network_.is_idle() && description_.role() != pb::NODE_ROLE_SEQUENCER &&
                     controller_id &&
                     network_.get_version(*controller_id) >= kSecondClusterVersion);
  const bool omits_report = can_omit_report_ && report.is_idle() && !is_stopping_ &&
                            report.load().problem() == load_.problem() &&
                            report.revocations().empty() && report.requested_partition_count() == 0;
  can_omit_report_ = report.is_idle() && !omits_report;
  load_ = report.load();
  if (controller_id && !omits_report) {
    network_.send(*controller_id, Channel::kController, message);
  }
}

void ClusterClient::publish_responsive_nodes() {
  if (description_.role() != pb::NODE_ROLE_SEQUENCER) {
    return;
  }
  pb::ClusterMessage message;
  auto& node_ids = *message.mutable_responsive_nodes()->mutable_node_ids();
  const std::vector<NodeId> connected_ids = network_.get_connected_nodes();
  for (const pb::NodeRole role : {pb::NODE_ROLE_SIMULATOR, pb::NODE_ROLE_ROUTER}) {
    const int end_count = node_ids.size() + kResponsiveNodeCountMax;
    for (const NodeId node_id : connected_ids) {
      if (const pb::NodeEntry* node = node_ids.size() < end_count ? find_node(node_id) : nullptr;
          node != nullptr && node->description().role() == role &&
          network_.is_responsive(node_id)) {
        node_ids.Add(node_id.value);
      }
    }
  }
  if (!std::ranges::equal(node_ids, own_responsive_nodes_.responsive_nodes().node_ids())) {
    own_responsive_nodes_ = message;
    broadcast(std::move(message));
  }
}

std::string ClusterClient::describe_controller_outage() const {
  std::vector<NodeId> missing_ids;
  for (const ControllerAddress& controller : get_controllers()) {
    if (!is_linked(controller.node_id)) {
      missing_ids.push_back(controller.node_id);
    }
  }
  if (missing_ids.empty()) {
    return "the controller has no leader; see `tickarena log status`";
  }
  std::string description = fmt::format(
      "the node reaches no leader of the controller, and sequencers [{}] are unreachable",
      fmt::join(missing_ids, ", "));
  for (const NodeId node_id : missing_ids) {
    if (const std::string refusal = network_.get_refusal(node_id); !refusal.empty()) {
      return fmt::format("{}; node_id={} runs, but has no link: {}", description, node_id, refusal);
    }
  }
  if (2 * missing_ids.size() >= get_controllers().size()) {
    // They may all be running, and then a forced recovery loses what they commit.
    return description +
           "; start them, or check the network to them; `tickarena log status` on each shows "
           "whether it runs";
  }
  // Only a sequencer knows which members vote and have a log, and so whether declare-lost suffices.
  return description +
         "; start them, or see `tickarena log declare-lost` or, if `tickarena log status` says "
         "that "
         "no majority of voters has a log, `tickarena log force-recovery`";
}

std::string ClusterClient::find_problem() const {
  if (version_ > release_.get_newest_version()) {
    return fmt::format("the cluster has cluster_version={}, and this release supports up to {}",
                       version_, release_.get_newest_version());
  }
  if (map_.nodes().empty() && !find_leader(kControllerPartitionId)) {
    return describe_controller_outage();
  }
  if (find_node(NodeId{description_.node_id()}) == nullptr || map_.partitions().empty()) {
    return "the controller has not registered the node or created partitions yet";
  }
  if (find_node(NodeId{description_.node_id()})->description().role() != description_.role()) {
    return "node.id is registered with another role; choose an unused id";
  }
  if (const Result<void> leaders = check_leaders(); !leaders) {
    return leaders.error().message;
  }
  if (description_.role() != pb::NODE_ROLE_ROUTER) {
    return {};
  }
  return reaches_role(pb::NODE_ROLE_SIMULATOR, 2) ? "" : "too few simulators are linked";
}

Result<void> ClusterClient::check_leaders() const {
  const bool is_current = is_map_current();
  int leaderless_count = 0;
  for (const pb::PartitionEntry& partition : map_.partitions()) {
    const PartitionId partition_id{partition.partition_id()};
    if (map_.is_sparse() && is_current ? partition.leader_node_id() != 0
                                       : find_known_leader(partition_id).has_value()) {
      continue;
    }
    const bool is_cut =
        is_current && partition.leader_node_id() != 0 && !is_linked({partition.leader_node_id()});
    if (is_cut || 2 * ++leaderless_count > map_.partitions_size()) {
      return make_error(ErrorCode::kNoQuorum, "partition_id={} has no leader that the node reaches",
                        partition_id);
    }
  }
  return {};
}

bool ClusterClient::reaches_role(pb::NodeRole role, size_t count_min) const {
  const size_t registered_count = get_neighborhoods(role).get_node_ids().size();
  size_t linked_count = 0;
  for (const NodeId node_id : network_.get_connected_nodes()) {
    const pb::NodeEntry* node = find_node(node_id);
    // A sequencer with direct links is a better leader than one that needs a relay.
    const bool is_excluded =
        description_.role() == pb::NODE_ROLE_SEQUENCER && network_.is_relayed(node_id);
    linked_count += node != nullptr && node->description().role() == role && !is_excluded ? 1 : 0;
  }
  return linked_count >= std::min(count_min, registered_count) &&
         2 * linked_count >= links_.count_expected_links(role);
}

}  // namespace tickarena
