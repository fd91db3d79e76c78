#include "roles/controller/controller.hpp"

#include <fmt/ranges.h>
#include <spdlog/spdlog.h>

#include <algorithm>

#include "base/assert.hpp"
#include "base/coverage.hpp"
#include "roles/controller/node_requests.hpp"

namespace tickarena {
namespace {

constexpr uint32_t kFormatVersion = 1;
/// Between two maps that differ in loads alone.
constexpr Duration kUpdateInterval = 500ms;
/// Changes within this time share one map.
constexpr Duration kUpdateDelay = 10ms;
/// Both times grow in proportion to the nodes above this count. A map's size and its recipients
/// grow too, so the bytes sent per second stay linear in the cluster's size.
constexpr int64_t kFullRateNodeCount = 100;
/// A further request of an operator fails with kOverloaded.
constexpr size_t kQueuedRequestCountMax = 256;
/// A node whose link is open but which has not reported for this long counts as down.
constexpr Duration kReportTimeout = 1500ms;
/// A node that is down for this long and holds no partition leaves the map.
constexpr Duration kRemovalDelay = 1h;

Duration scale_with_cluster(Duration duration, size_t node_count) {
  return duration * std::max(static_cast<int64_t>(node_count), kFullRateNodeCount) /
         kFullRateNodeCount;
}

using Revocations = google::protobuf::RepeatedPtrField<pb::SubjectRevocation>;

void merge_revocations(const Revocations& revocations, std::map<std::string, int64_t>& times) {
  for (const pb::SubjectRevocation& revocation : revocations) {
    int64_t& time = times[revocation.subject()];
    time = std::max(time, revocation.revoked_at_unix_s());
  }
}

void write_revocations(const std::map<std::string, int64_t>& times, Revocations& revocations) {
  for (const auto& [subject, time] : times) {
    pb::SubjectRevocation& revocation = *revocations.Add();
    revocation.set_subject(subject);
    revocation.set_revoked_at_unix_s(time);
  }
}

tl::unexpected<Error> make_no_leader_error() {
  return make_error(ErrorCode::kNoQuorum, "the controller is changing its leader");
}

pb::ClusterMessage make_response(uint64_t request_id, const Result<void>& result) {
  pb::ClusterMessage message;
  pb::NodeResponse& response = *message.mutable_node_response();
  response.set_request_id(request_id);
  if (!result) {
    response.set_error_code(static_cast<uint32_t>(result.error().code));
    response.set_error_message(result.error().message);
  }
  return message;
}

}  // namespace

Controller::Controller(Environment& environment, PeerNetwork& network, ClusterClient& cluster,
                       LogHost& log_host, const ControllerOptions& options)
    : environment_(environment),
      network_(network),
      cluster_(cluster),
      log_host_(log_host),
      options_(options) {
  network_.add_handler(Channel::kController, *this);
  environment_.add_poller(*this);
  std::vector<NodeId> node_ids;
  for (const ControllerAddress& controller : cluster_.get_controllers()) {
    node_ids.push_back(controller.node_id);
  }
  std::ranges::sort(node_ids);
  log_host_.add_provider(kControllerPartitionId, kControllerPartitionId, *this);
  log_host_.create_partition(kControllerPartitionId, node_ids);
  log_host_.set_desired_voters(kControllerPartitionId, node_ids);
}

StateMachine& Controller::create_state_machine(PartitionId /*partition_id*/) {
  return *this;
}

void Controller::remove_state_machine(PartitionId /*partition_id*/) {
  nodes_.clear();
  drained_ids_.clear();
  revocations_.clear();
  partitions_.clear();
}

Result<void> Controller::check_entry(ByteView payload) const {
  return check_entry_version(payload, kFormatVersion);
}

void Controller::apply_entry(const CommittedEntry& entry) {
  if (const Result<void> result = apply_update(entry.payload); !result) {
    fail_assertion(__FILE__, __LINE__, result.error().message);
  }
  if (leadership_) {
    leadership_->has_unapplied_proposal = false;
    schedule_update();
  }
}

void Controller::on_leadership_gained(Term term) {
  const Instant now = environment_.get_time();
  leadership_ = Leadership{.term = term, .next_rebalance_time = now + options_.rebalance_interval};
  // The last map stands in for the reports that have not arrived yet.
  for (const auto& [node_id, description] : nodes_) {
    NodeStatus& status = leadership_->statuses[node_id];
    status.last_seen_time = now;
    if (const pb::NodeEntry* entry = cluster_.find_node(node_id)) {
      status.is_alive = entry->is_alive() && network_.is_connected(node_id);
      status.load = entry->load();
    }
  }
  for (const pb::PartitionEntry& partition : cluster_.get_map().partitions()) {
    leadership_->partition_loads[PartitionId{partition.partition_id()}] = partition.load();
  }
  cluster_.announce_leadership(kControllerPartitionId, term, true);
}

void Controller::on_leadership_lost() {
  cluster_.announce_leadership(kControllerPartitionId, leadership_->term, false);
  leadership_.reset();
}

void Controller::save_snapshot(SnapshotCallback callback) {
  pb::ControllerUpdate snapshot;
  snapshot.set_format_version(kFormatVersion);
  for (const auto& [node_id, description] : nodes_) {
    *snapshot.add_nodes() = description;
  }
  for (const auto& [partition_id, partition] : partitions_) {
    *snapshot.add_partitions() = partition;
  }
  for (const NodeId node_id : drained_ids_) {
    snapshot.add_drained_node_ids(node_id.value);
  }
  write_revocations(revocations_, *snapshot.mutable_revocations());
  callback(snapshot.SerializeAsString());
}

Result<void> Controller::load_snapshot(ByteView snapshot) {
  nodes_.clear();
  drained_ids_.clear();
  revocations_.clear();
  partitions_.clear();
  return apply_update(snapshot);
}

Result<void> Controller::apply_update(ByteView bytes) {
  pb::ControllerUpdate update;
  if (!update.ParseFromArray(bytes.data(), static_cast<int>(bytes.size()))) {
    return make_error(ErrorCode::kCorruptData, "a controller record cannot be parsed");
  }
  if (update.format_version() != kFormatVersion) {
    return make_error(ErrorCode::kUnsupportedVersion,
                      "a controller record has format version {}, expected {}",
                      update.format_version(), kFormatVersion);
  }
  for (const pb::NodeDescription& description : update.nodes()) {
    nodes_[NodeId{description.node_id()}] = description;
  }
  for (const pb::PartitionEntry& partition : update.partitions()) {
    partitions_[PartitionId{partition.partition_id()}] = partition;
  }
  for (const uint32_t node_id : update.drained_node_ids()) {
    drained_ids_.insert(NodeId{node_id});
  }
  for (const uint32_t node_id : update.undrained_node_ids()) {
    drained_ids_.erase(NodeId{node_id});
  }
  merge_revocations(update.revocations(), revocations_);
  for (const uint32_t node_id : update.removed_node_ids()) {
    nodes_.erase(NodeId{node_id});
    drained_ids_.erase(NodeId{node_id});
  }
  return {};
}

void Controller::on_peer_disconnected(NodeId node_id, CloseReason /*reason*/) {
  if (leadership_ && leadership_->statuses.contains(node_id)) {
    leadership_->statuses[node_id].is_alive = false;
    schedule_update();
  }
}

void Controller::on_peer_message(NodeId node_id, Channel /*channel*/, ByteView message) {
  pb::ControllerMessage parsed;
  if (!parsed.ParseFromArray(message.data(), static_cast<int>(message.size())) ||
      (parsed.has_report() && parsed.report().description().node_id() != node_id.value)) {
    network_.reset_link(node_id);
  } else if (parsed.has_node_request()) {
    queue_request(node_id, parsed.node_request());
  } else if (parsed.has_partition_query()) {
    answer_partition_query(node_id, parsed.partition_query());
  } else if (parsed.has_report() && leadership_) {
    record_report(node_id, parsed.report());
  }
}

void Controller::queue_request(NodeId gateway_id, const pb::NodeRequest& request) {
  QueuedRequest queued{gateway_id, request};
  const auto sender = nodes_.find(gateway_id);
  if (!leadership_) {
    send_response(queued, make_no_leader_error());
  } else if (sender == nodes_.end() || sender->second.role() != pb::NODE_ROLE_GATEWAY) {
    send_response(queued, make_error(ErrorCode::kUnavailable,
                                     "node_id={} is not a registered gateway", gateway_id));
  } else if (leadership_->queued_requests.size() >= kQueuedRequestCountMax) {
    send_response(queued,
                  make_error(ErrorCode::kOverloaded, "the controller has {} queued requests",
                             kQueuedRequestCountMax));
  } else {
    leadership_->queued_requests.push_back(std::move(queued));
    schedule_update();
  }
}

void Controller::answer_partition_query(NodeId node_id, const pb::PartitionQuery& query) {
  if (!leadership_) {
    network_.send(node_id, Channel::kCluster,
                  make_response(query.request_id(), make_no_leader_error()));
    return;
  }
  log_host_.request_read_index(kControllerPartitionId, [this, node_id, query](Result<void> result) {
    if (result && !partitions_.contains({query.partition_id()})) {
      result =
          make_error(ErrorCode::kNotFound, "partition_id={} does not exist", query.partition_id());
    }
    network_.send(node_id, Channel::kCluster, make_response(query.request_id(), result));
  });
}

void Controller::add_next_request(pb::ControllerUpdate& update) {
  std::deque<QueuedRequest>& queue = leadership_->queued_requests;
  for (; !queue.empty() && !leadership_->proposed_request; queue.pop_front()) {
    const pb::NodeRequest& request = queue.front().request;
    if (const Result<void> valid =
            validate_node_request(make_map(), request, options_.replication_factor);
        !valid) {
      send_response(queue.front(), valid);
      continue;
    }
    record_coverage("controller.node_request");
    spdlog::info("applying {} to node_id={}", pb::NodeAction_Name(request.action()),
                 request.node_id());
    if (request.action() == pb::NODE_ACTION_DRAIN) {
      update.add_drained_node_ids(request.node_id());
    } else if (request.action() == pb::NODE_ACTION_CANCEL_DRAIN) {
      update.add_undrained_node_ids(request.node_id());
    } else {
      update.add_removed_node_ids(request.node_id());
    }
    leadership_->proposed_request = queue.front();
  }
}

void Controller::send_response(const QueuedRequest& queued, const Result<void>& result) {
  network_.send(queued.gateway_id, Channel::kCluster,
                make_response(queued.request.request_id(), result));
}

void Controller::record_report(NodeId node_id, const pb::NodeReport& report) {
  NodeStatus& status = leadership_->statuses[node_id];
  if (!status.is_alive || status.load.is_stopping() != report.load().is_stopping()) {
    schedule_update();
  }
  status = {.last_seen_time = environment_.get_time(), .is_alive = true, .load = report.load()};
  for (const pb::PartitionLoad& load : report.partition_loads()) {
    leadership_->partition_loads[PartitionId{load.partition_id()}] = load;
  }
  if (!report.revocations().empty()) {
    merge_revocations(report.revocations(), leadership_->unsaved_revocations);
    schedule_update();
  }
  const auto saved = nodes_.find(node_id);
  if (saved == nodes_.end() ||
      saved->second.SerializeAsString() != report.description().SerializeAsString()) {
    leadership_->unsaved_nodes[node_id] = report.description();
    schedule_update();
  }
}

void Controller::schedule_update() {
  leadership_->next_update_time =
      std::min(leadership_->next_update_time,
               environment_.get_time() + scale_with_cluster(kUpdateDelay, nodes_.size()));
}

Instant Controller::poll() {
  if (!leadership_) {
    return kNever;
  }
  const Instant now = environment_.get_time();
  if (now >= leadership_->next_update_time) {
    leadership_->next_update_time = now + scale_with_cluster(kUpdateInterval, nodes_.size());
    for (auto& [node_id, status] : leadership_->statuses) {
      status.is_alive &= now - status.last_seen_time < kReportTimeout;
    }
    ++leadership_->map_sequence;
    cluster_.publish_map(make_map());
    if (!leadership_->has_unapplied_proposal) {
      if (const auto applied = std::exchange(leadership_->proposed_request, std::nullopt)) {
        send_response(*applied, {});
      }
      propose_changes(now);
    }
  }
  return leadership_->next_update_time;
}

void Controller::propose_changes(Instant now) {
  pb::ControllerUpdate update;
  for (const auto& [node_id, description] : std::exchange(leadership_->unsaved_nodes, {})) {
    *update.add_nodes() = description;
  }
  for (const auto& [node_id, description] : nodes_) {
    if (now - leadership_->statuses.at(node_id).last_seen_time > kRemovalDelay &&
        !is_partition_member(node_id) && !drained_ids_.contains(node_id)) {
      update.add_removed_node_ids(node_id.value);
    }
  }
  write_revocations(std::exchange(leadership_->unsaved_revocations, {}),
                    *update.mutable_revocations());
  add_next_request(update);
  PlannerInput input = make_planner_input(now);
  if (input.allows_rebalancing) {
    leadership_->next_rebalance_time = now + options_.rebalance_interval;
  }
  for (const PlannedPartition& planned : plan_partitions(std::move(input))) {
    pb::PartitionEntry& partition = *update.add_partitions();
    partition.set_partition_id(planned.partition_id.value);
    for (const NodeId node_id : planned.node_ids) {
      partition.add_desired_node_ids(node_id.value);
    }
    const auto existing = partitions_.find(planned.partition_id);
    if (existing == partitions_.end()) {
      *partition.mutable_initial_node_ids() = partition.desired_node_ids();
    } else {
      *partition.mutable_initial_node_ids() = existing->second.initial_node_ids();
      record_coverage("controller.move_partition");
      spdlog::info("moving partition {} to nodes {}", planned.partition_id, planned.node_ids);
    }
    leadership_->next_rebalance_time = now + options_.rebalance_interval;
  }
  if (update.ByteSizeLong() > 0) {
    update.set_format_version(kFormatVersion);
    // After a failure, the next reports and the next plan yield the same changes again.
    leadership_->has_unapplied_proposal =
        log_host_.propose(kControllerPartitionId, update.SerializeAsString()).has_value();
    if (!leadership_->has_unapplied_proposal && leadership_->proposed_request) {
      send_response(*std::exchange(leadership_->proposed_request, std::nullopt),
                    make_error(ErrorCode::kNoQuorum, "the controller's log refused the change"));
    }
  }
}

PlannerInput Controller::make_planner_input(Instant now) const {
  PlannerInput input{.replication_factor = options_.replication_factor,
                     .partitions_per_sequencer = options_.partitions_per_sequencer,
                     .allows_rebalancing = now >= leadership_->next_rebalance_time};
  for (const auto& [node_id, description] : nodes_) {
    if (description.role() != pb::NODE_ROLE_SEQUENCER) {
      continue;
    }
    const NodeStatus& status = leadership_->statuses.at(node_id);
    SequencerState state = SequencerState::kDown;
    if (drained_ids_.contains(node_id) ||
        (!status.is_alive && now - status.last_seen_time > options_.replacement_delay)) {
      state = SequencerState::kLost;
    } else if (status.is_alive) {
      state = status.load.is_degraded() || status.load.is_stopping() ? SequencerState::kDegraded
                                                                     : SequencerState::kHealthy;
    }
    input.sequencers.push_back({node_id, description.zone(), state});
  }
  for (const auto& [partition_id, partition] : partitions_) {
    PlannedPartition& planned = input.partitions.emplace_back(PlannedPartition{partition_id});
    for (const uint32_t node_id : partition.desired_node_ids()) {
      planned.node_ids.push_back(NodeId{node_id});
    }
    if (const auto load = leadership_->partition_loads.find(partition_id);
        load != leadership_->partition_loads.end()) {
      planned.cost =
          get_partition_cost(load->second.live_arena_count(), load->second.commands_per_s());
    }
  }
  return input;
}

bool Controller::is_partition_member(NodeId node_id) const {
  return std::ranges::any_of(partitions_, [&](const auto& entry) {
    return std::ranges::count(entry.second.desired_node_ids(), node_id.value) > 0;
  });
}

pb::ClusterMap Controller::make_map() const {
  pb::ClusterMap map;
  map.set_term(leadership_->term.value);
  map.set_sequence(leadership_->map_sequence);
  for (const ControllerAddress& controller : cluster_.get_controllers()) {
    map.add_controller_node_ids(controller.node_id.value);
  }
  for (const auto& [node_id, description] : nodes_) {
    const NodeStatus& status = leadership_->statuses.at(node_id);
    pb::NodeEntry& entry = *map.add_nodes();
    *entry.mutable_description() = description;
    entry.set_is_alive(status.is_alive);
    *entry.mutable_load() = status.load;
    entry.set_is_drain_requested(drained_ids_.contains(node_id));
    entry.set_is_draining(entry.is_drain_requested() ||
                          (status.is_alive && status.load.is_stopping()));
  }
  for (const auto& [partition_id, partition] : partitions_) {
    pb::PartitionEntry& entry = *map.add_partitions();
    entry = partition;
    if (const auto load = leadership_->partition_loads.find(partition_id);
        load != leadership_->partition_loads.end()) {
      *entry.mutable_load() = load->second;
    }
  }
  write_revocations(revocations_, *map.mutable_revocations());
  return map;
}

}  // namespace tickarena
