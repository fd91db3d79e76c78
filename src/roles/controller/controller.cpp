#include "roles/controller/controller.hpp"

#include <fmt/ranges.h>
#include <spdlog/spdlog.h>

#include <algorithm>

#include "base/assert.hpp"
#include "base/coverage.hpp"
#include "base/log_generation.hpp"
#include "base/node_identity.hpp"
#include "cluster/eviction.hpp"
#include "cluster/subject_revocations.hpp"
#include "roles/controller/node_requests.hpp"

namespace tickarena {
namespace {

/// Between two maps that differ in loads alone.
constexpr Duration kUpdateInterval = 500ms;
constexpr Duration kSparseUpdateInterval = 1s;
/// Changes within this time share one map.
constexpr Duration kUpdateDelay = 10ms;
/// Every node reads all entries of each sparse map. Overload causes changes, so their maps must not
/// add to it: with 1,000 nodes they are at least 0.5 s apart.
constexpr Duration kSparseUpdateGapPerNode = 500us;
/// A further request of an operator fails with kOverloaded.
constexpr size_t kQueuedRequestCountMax = 256;
/// A node whose link is open but which has not reported for this long counts as down.
constexpr Duration kReportTimeout = 1500ms;
constexpr Duration kIdleReportTimeout = 4s;
/// After a longer delay of an update, reports may be waiting in this node's own sockets.
constexpr Duration kUpdateLatenessMax = 500ms;
/// The home of an added partition reads all other partitions, so a cluster with more sequencers or
/// nodes than these creates its first ones together, after a gap in the registrations.
constexpr size_t kPromptSequencerCountMax = 8;
constexpr size_t kPromptNodeCountMax = 32;
constexpr Duration kRegistrationGapPerNode = 20ms;
constexpr Duration kRegistrationGapMax = 2s;
/// Extends the timeouts of a large cluster's pending partitions, and the time for which a leader
/// counts. On a busy host hundreds of elections take a while, and never all hold at once.
constexpr Duration kCreationDelayPerPartition = 40ms;
/// A node that is down for this long and holds no partition leaves the map.
constexpr Duration kRemovalDelay = 1h;
/// Each map and delta lists them. A further one replaces the oldest.
constexpr size_t kDecommissionedNodeCountMax = 256;
/// See PlannedSequencer::is_busy. It leaves a margin to kSequencerUtilizationMax.
constexpr float kBusyUtilizationMin = 0.45F;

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
  cluster_.add_observer(*this);
  environment_.add_poller(*this);
  update_hosting();
  if (is_hosting_) {
    log_host_.create_partition(kControllerPartitionId,
                               cluster_.get_controller_hosts().list_desired_ids());
  }
}

void Controller::update_hosting() {
  // A replaced host keeps its member until the leader removes that.
  if (!is_hosting_ && (log_host_.get_status(kControllerPartitionId) ||
                       std::ranges::count(cluster_.get_controllers(), network_.get_node_id(),
                                          &ControllerAddress::node_id) > 0)) {
    is_hosting_ = true;
    log_host_.add_provider(kControllerPartitionId, kControllerPartitionId, *this);
  }
  if (is_hosting_) {
    log_host_.set_desired_voters(kControllerPartitionId,
                                 cluster_.get_controller_hosts().list_desired_ids());
  }
}

void Controller::on_controller_hosts_changed() {
  update_hosting();
  if (leadership_) {
    schedule_update();
  }
}

StateMachine& Controller::create_state_machine(PartitionId /*partition_id*/) {
  return *this;
}

void Controller::remove_state_machine(PartitionId /*partition_id*/) {
  nodes_.clear();
  drained_ids_.clear();
  decommissioned_ids_.clear();
  revocations_.clear();
  keys_ = {};
  hosts_.Clear();
  partitions_.clear();
  history_id_ = kNoHistory;
  version_ = kFirstClusterVersion;
}

Result<void> Controller::check_entry(ByteView payload) const {
  return check_entry_version(payload, get_format_version_max());
}

void Controller::apply_entry(const CommittedEntry& entry) {
  const ClusterHistoryId previous_id = history_id_;
  if (const Result<void> result = apply_update(entry.payload); !result) {
    fail_assertion(__FILE__, __LINE__, result.error().message);
  }
  if (leadership_) {
    leadership_->has_unapplied_proposal = false;
    if (history_id_ != previous_id) {
      cluster_.announce_leadership(kControllerPartitionId, leadership_->term, true);
    }
    schedule_update();
  }
}

void Controller::on_leadership_gained(Term term) {
  const Instant now = environment_.get_time();
  leadership_ = Leadership{.term = term, .next_rebalance_time = now + options_.rebalance_interval};
  leadership_->reports_complete_time = now + kReportTimeout;
  leadership_->is_collecting = get_generation(term) > get_generation({cluster_.get_map().term()});
  outliers_.adopt_evictions(cluster_.get_map(), now);
  // The last map stands in for the reports that have not arrived yet.
  for (const auto& [node_id, description] : nodes_) {
    NodeStatus& status = leadership_->statuses[node_id];
    status.last_seen_time = status.last_usable_time = now;
    if (const pb::NodeEntry* entry = cluster_.find_node(node_id)) {
      status.is_alive = entry->is_alive() && network_.is_connected(node_id);
      status.load = entry->load();
    }
  }
  for (const pb::PartitionEntry& partition : cluster_.get_map().partitions()) {
    leadership_->partition_loads[PartitionId{partition.partition_id()}] = partition.load();
  }
  // The announcement tells all nodes which history is current, so that must be committed first.
  if (history_id_ != kNoHistory) {
    log_host_.observe_history(history_id_, /*is_current=*/true);
    cluster_.announce_leadership(kControllerPartitionId, term, true);
  }
}

void Controller::on_leadership_lost() {
  cluster_.announce_leadership(kControllerPartitionId, leadership_->term, false);
  leadership_.reset();
}

void Controller::save_snapshot(SnapshotCallback callback) {
  pb::ControllerUpdate snapshot;
  snapshot.set_format_version(get_format_version());
  snapshot.set_cluster_version(version_);
  for (const auto& [node_id, description] : nodes_) {
    *snapshot.add_nodes() = description;
  }
  for (const auto& [partition_id, partition] : partitions_) {
    *snapshot.add_partitions() = partition;
  }
  for (const NodeId node_id : drained_ids_) {
    snapshot.add_drained_node_ids(node_id.value);
  }
  snapshot.mutable_decommissioned_node_ids()->Assign(decommissioned_ids_.begin(),
                                                     decommissioned_ids_.end());
  write_revocations(revocations_, *snapshot.mutable_revocations());
  keys_.write_snapshot(snapshot);
  if (hosts_.revision() != 0) {
    *snapshot.mutable_controller_hosts() = hosts_;
  }
  callback(snapshot.SerializeAsString());
}

Result<void> Controller::load_snapshot(ByteView snapshot) {
  nodes_.clear();
  drained_ids_.clear();
  decommissioned_ids_.clear();
  revocations_.clear();
  keys_ = {};
  hosts_.Clear();
  partitions_.clear();
  return apply_update(snapshot);
}

Result<void> Controller::apply_update(ByteView bytes) {
  pb::ControllerUpdate update;
  if (!update.ParseFromArray(bytes.data(), static_cast<int>(bytes.size()))) {
    return make_error(ErrorCode::kCorruptData, "a controller record cannot be parsed");
  }
  if (update.format_version() == 0 || update.format_version() > get_format_version_max()) {
    return make_error(ErrorCode::kUnsupportedVersion,
                      "a controller record has format version {}, expected 1 to {}",
                      update.format_version(), get_format_version_max());
  }
  version_ = std::max(version_, update.cluster_version());
  if (update.cluster_history_id() != 0) {
    history_id_ = {update.cluster_history_id()};
    log_host_.observe_history(history_id_, /*is_current=*/false);
  }
  for (const pb::NodeDescription& description : update.nodes()) {
    nodes_[NodeId{description.node_id()}] = description;
    std::erase(decommissioned_ids_, description.node_id());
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
  if (update.has_controller_hosts()) {
    hosts_ = update.controller_hosts();
    cluster_.adopt_controller_hosts(hosts_);
  }
  keys_.apply_update(update);
  merge_revocations(update.revocations(), revocations_);
  for (const uint32_t node_id : update.removed_node_ids()) {
    nodes_.erase(NodeId{node_id});
    drained_ids_.erase(NodeId{node_id});
  }
  for (const uint32_t node_id : update.decommissioned_node_ids()) {
    if (decommissioned_ids_.size() == kDecommissionedNodeCountMax) {
      decommissioned_ids_.pop_front();
    }
    decommissioned_ids_.push_back(node_id);
  }
  return {};
}

void Controller::on_peer_disconnected(NodeId node_id, CloseReason /*reason*/) {
  // The links of other sequencers also close when they are unused.
  if (const pb::NodeEntry* node = is_hosting_ ? cluster_.find_node(node_id) : nullptr) {
    outliers_.record_disconnection(*node, environment_.get_time());
  }
  if (leadership_ && leadership_->statuses.contains(node_id)) {
    leadership_->statuses[node_id].is_alive = false;
    schedule_update();
  }
}

void Controller::on_leader_changed(PartitionId /*partition_id*/) {
  if (leadership_ && is_sparse()) {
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
  } else if (parsed.partition_query().collects_reports() && leadership_) {
    queue_report_query(node_id, parsed.partition_query());
  } else if (parsed.has_partition_query()) {
    answer_partition_query(node_id, parsed.partition_query());
  } else if (parsed.has_health() && leadership_) {
    outliers_.record_report(node_id, parsed.health(), environment_.get_time());
  } else if (parsed.has_report() && leadership_) {
    record_report(node_id, parsed.report());
  }
}

void Controller::queue_request(NodeId sender_id, const pb::NodeRequest& request) {
  QueuedRequest queued{sender_id, request};
  const auto sender = nodes_.find(sender_id);
  // A leaked key signs admin tokens, so no gateway may change a key.
  const pb::NodeRole role =
      request.has_key_change() ? pb::NODE_ROLE_SEQUENCER : pb::NODE_ROLE_GATEWAY;
  if (!leadership_) {
    send_response(queued, make_no_leader_error());
  } else if (sender == nodes_.end() || sender->second.role() != role) {
    send_response(
        queued, make_error(ErrorCode::kUnavailable, "node_id={} is not a registered {}", sender_id,
                           request.has_key_change() ? "sequencer" : "gateway"));
  } else if (leadership_->queued_requests.size() >= kQueuedRequestCountMax) {
    send_response(queued,
                  make_error(ErrorCode::kOverloaded, "the controller has {} queued requests",
                             kQueuedRequestCountMax));
  } else {
    leadership_->queued_requests.push_back(std::move(queued));
    schedule_update();
  }
}

void Controller::queue_report_query(NodeId gateway_id, const pb::PartitionQuery& query) {
  std::deque<ReportQuery>& queries = leadership_->report_queries;
  if (queries.size() >= kQueuedRequestCountMax) {
    // Its gateway repeats it after a timeout.
    queries.pop_front();
  }
  queries.push_back({gateway_id, query, leadership_->map_sequence + 1});
  schedule_update();
}

bool Controller::has_complete_reports() const {
  const std::deque<ReportQuery>& queries = leadership_->report_queries;
  return !queries.empty() && std::ranges::all_of(leadership_->statuses, [&](const auto& entry) {
    const pb::NodeLoad& load = entry.second.load;
    return !entry.second.is_alive || !load.problem().empty() ||
           (load.map_term() == leadership_->term.value &&
            load.map_sequence() >= queries.front().map_sequence);
  });
}

void Controller::answer_partition_query(NodeId node_id, const pb::PartitionQuery& query) {
  // The answer confirms the asker's map, so it must follow the first map of this term.
  if (!leadership_ || leadership_->map_sequence == 0) {
    network_.send(node_id, Channel::kCluster,
                  make_response(query.request_id(), make_no_leader_error()));
    return;
  }
  log_host_.request_read_index(kControllerPartitionId, [this, node_id, query](Result<void> result) {
    const auto entry = partitions_.find({query.partition_id()});
    // After a forced recovery, the reports may know of more partitions than the log.
    const bool is_reported =
        query.partition_id() != kControllerPartitionId.value && leadership_ &&
        query.partition_id() <= leadership_->tracker.get_last_partition_id().value;
    if (result && !is_reported &&
        (entry == partitions_.end() || entry->second.phase() == pb::PARTITION_PHASE_PENDING)) {
      result =
          make_error(ErrorCode::kNotFound, "partition_id={} does not exist", query.partition_id());
    }
    cluster_.get_map_sender().send_published_map(node_id, query.needs_all_loads());
    network_.send(node_id, Channel::kCluster, make_response(query.request_id(), result));
  });
}

void Controller::add_next_request(pb::ControllerUpdate& update) {
  std::deque<QueuedRequest>& queue = leadership_->queued_requests;
  for (; !queue.empty() && !leadership_->proposed_request; queue.pop_front()) {
    if (const Result<void> added = add_request(queue.front().request, update)) {
      leadership_->proposed_request = queue.front();
    } else {
      send_response(queue.front(), added);
    }
  }
}

Result<void> Controller::add_request(const pb::NodeRequest& request,
                                     pb::ControllerUpdate& update) const {
  if (request.has_key_change()) {
    return add_key_change(make_map(), request.key_change(), environment_.get_wall_time(), update);
  }
  if (request.action() != pb::NODE_ACTION_REPLACE_CONTROLLER) {
    return add_node_request(make_map(), request, options_.replication_factor, update);
  }
  return plan_host_replacement(make_host_planner_input(), make_map(), request)
      .map([&](const pb::ControllerHosts& list) { *update.mutable_controller_hosts() = list; });
}

void Controller::add_planned_hosts(pb::ControllerUpdate& update) const {
  const ControllerHostList& known_hosts = cluster_.get_controller_hosts();
  if (update.has_controller_hosts() || !known_hosts.is_committed()) {
    return;
  }
  if (is_newer_list(known_hosts.get_list(), hosts_)) {
    record_coverage("controller.hosts_collected");
    *update.mutable_controller_hosts() = known_hosts.get_list();
  } else if (const auto list = plan_next_hosts(make_host_planner_input())) {
    *update.mutable_controller_hosts() = *list;
  }
}

HostPlannerInput Controller::make_host_planner_input() const {
  const std::optional<PartitionStatus> status = log_host_.get_status(kControllerPartitionId);
  return {cluster_.get_controller_hosts(), status ? status->voter_ids : std::vector<NodeId>(),
          history_id_, environment_.get_wall_time()};
}

void Controller::send_response(const QueuedRequest& queued, const Result<void>& result) {
  cluster_.get_map_sender().send_published_map(queued.sender_id, /*needs_all_loads=*/true);
  network_.send(queued.sender_id, Channel::kCluster,
                make_response(queued.request.request_id(), result));
}

void Controller::record_report(NodeId node_id, const pb::NodeReport& report) {
  // A certificate proves only an id, which therefore keeps its role until it is removed.
  if (const auto registered = nodes_.find(node_id);
      registered != nodes_.end() && registered->second.role() != report.description().role()) {
    return;
  }
  NodeStatus& status = leadership_->statuses[node_id];
  if (!status.is_alive || status.load.is_stopping() != report.load().is_stopping()) {
    schedule_update();
  }
  const Instant now = environment_.get_time();
  const bool stays_unusable = report.load().is_disk_unusable() && nodes_.contains(node_id);
  status = {.last_seen_time = now,
            .last_usable_time = stays_unusable ? status.last_usable_time : now,
            .is_alive = true,
            .load = report.load(),
            .has_reported = true,
            .is_idle = report.is_idle()};
  cluster_.get_map_sender().record_report(node_id, report);
  // After a forced recovery, only the other roles may remember a finalization. They can cause no
  // more than a request for one could.
  const auto supports_version = [&](const auto& entry) {
    return entry.second.version_max() >= report.cluster_version();
  };
  if (report.description().role() == pb::NODE_ROLE_SEQUENCER ||
      (report.cluster_version() > version_ && !nodes_.empty() &&
       std::ranges::all_of(nodes_, supports_version))) {
    leadership_->reported_version =
        std::max(leadership_->reported_version, report.cluster_version());
  }
  leadership_->tracker.record_report(node_id, report);
  leadership_->key_planner.record_report(report);
  leadership_->recovery.record_report(node_id, report);
  if (has_complete_reports() || leadership_->is_collecting || !report.recovery_plans().empty()) {
    schedule_update();
  }
  if (report.requested_partition_count() > leadership_->requested_partition_count) {
    leadership_->requested_partition_count = report.requested_partition_count();
    schedule_update();
  }
  if (!report.members().empty() && !partitions_.empty() &&
      partitions_.rbegin()->second.phase() == pb::PARTITION_PHASE_PENDING) {
    schedule_update();
  }
  for (const pb::PartitionLoad& load : report.partition_loads()) {
    leadership_->partition_loads[PartitionId{load.partition_id()}] = load;
    leadership_->command_rates[{load.partition_id()}].add_sample(load.commands_per_s(), now);
  }
  if (!report.revocations().empty()) {
    leadership_->unsaved_revocations.add_revocations(report.revocations());
    schedule_update();
  }
  const auto saved = nodes_.find(node_id);
  if (saved == nodes_.end()) {
    leadership_->registration_time = now;
  }
  if (saved == nodes_.end() ||
      saved->second.SerializeAsString() != report.description().SerializeAsString()) {
    leadership_->unsaved_nodes[node_id] = report.description();
    schedule_update();
  }
}

void Controller::schedule_update() {
  leadership_->next_update_time =
      std::min(leadership_->next_update_time,
               std::max(environment_.get_time() + kUpdateDelay, leadership_->earliest_update_time));
}

Instant Controller::poll() {
  if (!leadership_) {
    return kNever;
  }
  const Instant now = environment_.get_time();
  if (now >= outliers_.get_deadline() && outliers_.update_evictions(cluster_.get_map(), now)) {
    schedule_update();
  }
  if (now >= leadership_->next_update_time) {
    const bool is_late = is_sparse() && now > leadership_->next_update_time + kUpdateLatenessMax;
    leadership_->next_update_time = now + (is_sparse() ? kSparseUpdateInterval : kUpdateInterval);
    if (history_id_ == kNoHistory) {
      if (!leadership_->has_unapplied_proposal) {
        propose_history();
      }
      return leadership_->next_update_time;
    }
    if (!is_late) {
      update_liveness(now);
    }
    if (leadership_->is_collecting && is_collection_complete(now)) {
      record_coverage("controller.state_collected");
      leadership_->is_collecting = false;
      propose_changes(now);
    }
    // A map without the collected state would make a starting node accept revoked tokens.
    if (leadership_->is_collecting ||
        (leadership_->map_sequence == 0 && leadership_->has_unapplied_proposal)) {
      return leadership_->next_update_time;
    }
    ++leadership_->map_sequence;
    if (is_sparse()) {
      leadership_->earliest_update_time =
          now + std::min(kSparseUpdateInterval, kSparseUpdateGapPerNode * std::ssize(nodes_));
    }
    pb::ClusterMap map = make_map();
    if (outliers_.enforce_limits(map)) {
      map = make_map();
    }
    cluster_.publish_map(std::move(map));
    for (auto& queries = leadership_->report_queries; has_complete_reports(); queries.pop_front()) {
      answer_partition_query(queries.front().gateway_id, queries.front().query);
    }
    if (!leadership_->has_unapplied_proposal) {
      if (const auto applied = std::exchange(leadership_->proposed_request, std::nullopt)) {
        send_response(*applied, {});
      }
      propose_changes(now);
    }
  }
  return std::min(leadership_->next_update_time, outliers_.get_deadline());
}

void Controller::update_liveness(Instant now) {
  for (auto& [node_id, status] : leadership_->statuses) {
    status.is_alive &=
        now - status.last_seen_time < (status.is_idle ? kIdleReportTimeout : kReportTimeout);
    if (!status.is_alive) {
      leadership_->tracker.forget_node(node_id);
      leadership_->recovery.forget_node(node_id);
    }
  }
}

bool Controller::defers_first_partitions(const PlannerInput& input, Instant now) const {
  if (!input.partitions.empty() || input.existing_partition_count > 0) {
    return false;
  }
  // Nodes link before they register.
  const size_t linked_count = network_.get_connected_nodes().size();
  const size_t node_count =
      linked_count > kPromptNodeCountMax ? linked_count : input.sequencers.size();
  return node_count > kPromptSequencerCountMax &&
         now < leadership_->registration_time +
                   std::min<Duration>(kRegistrationGapPerNode * node_count, kRegistrationGapMax);
}

bool Controller::is_collection_complete(Instant now) const {
  std::vector<NodeId> node_ids = network_.get_connected_nodes();
  node_ids.push_back(network_.get_node_id());
  return now >= leadership_->reports_complete_time ||
         std::ranges::all_of(node_ids, [this](NodeId node_id) {
           const auto status = leadership_->statuses.find(node_id);
           return is_operator_id(node_id) ||
                  (status != leadership_->statuses.end() && status->second.has_reported);
         });
}

void Controller::propose_history() {
  pb::ControllerUpdate update;
  update.set_cluster_history_id(log_host_.choose_history_id().value);
  // A new cluster has no older nodes.
  if (nodes_.empty() && log_host_.get_last_partition_id() == PartitionId{}) {
    update.set_cluster_version(cluster_.get_release().get_newest_version());
  }
  propose_update(update);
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
  leadership_->unsaved_revocations.take_revocations(revocations_, *update.mutable_revocations());
  if (leadership_->reported_version > version_) {
    update.set_cluster_version(leadership_->reported_version);
  }
  keys_.add_legacy_deletions(environment_.get_wall_time(), update);
  leadership_->key_planner.add_changes(make_map(), now, update);
  add_next_request(update);
  add_planned_hosts(update);
  leadership_->tracker.add_phase_changes(partitions_, update, now - get_creation_delay());
  // A member that has not reported yet may lead, or have a better log.
  if (update.partitions().empty() && is_collection_complete(now)) {
    leadership_->recovery.add_plans(partitions_, leadership_->tracker, environment_.get_wall_time(),
                                    update);
  }
  if (update.partitions().empty()) {
    add_planned_partitions(now, update);
  }
  if (update.ByteSizeLong() > 0) {
    propose_update(update);
  }
}

void Controller::add_planned_partitions(Instant now, pb::ControllerUpdate& update) {
  PlannerInput input = make_planner_input(now);
  if (defers_first_partitions(input, now)) {
    return;
  }
  // A leader of release 0.4.0 would not clear the flag of a partition that turns out to have data.
  const bool is_first = version_ >= kSecondClusterVersion && partitions_.empty() &&
                        input.existing_partition_count == 0 &&
                        get_generation(leadership_->term) == 0;
  if (input.allows_rebalancing) {
    leadership_->next_rebalance_time = now + options_.rebalance_interval;
  }
  for (const PlannedPartition& planned : plan_partitions(std::move(input))) {
    pb::PartitionEntry& partition = *update.add_partitions();
    const auto existing = partitions_.find(planned.partition_id);
    const bool is_new = existing == partitions_.end();
    if (is_new) {
      partition.set_partition_id(planned.partition_id.value);
      partition.set_is_first(is_first);
      partition.set_log_id(environment_.generate_random() >> (64 - kLogAttemptShift) | 1);
      partition.set_phase(planned.partition_id <= leadership_->tracker.get_last_partition_id()
                              ? pb::PARTITION_PHASE_UNIDENTIFIED
                              : pb::PARTITION_PHASE_PENDING);
    } else {
      partition = existing->second;
      partition.clear_desired_node_ids();
    }
    for (const NodeId node_id : planned.node_ids) {
      partition.add_desired_node_ids(node_id.value);
    }
    const bool is_pending = partition.phase() == pb::PARTITION_PHASE_PENDING;
    if (is_pending) {
      *partition.mutable_initial_node_ids() = partition.desired_node_ids();
    }
    if (is_pending && !is_new) {
      record_coverage("controller.creation_repeated");
      spdlog::info("creating partition {} again on nodes {}", planned.partition_id,
                   planned.node_ids);
      partition.set_log_id(get_next_attempt({partition.log_id()}).value);
    } else if (!is_new) {
      record_coverage("controller.move_partition");
      spdlog::info("moving partition {} to nodes {}", planned.partition_id, planned.node_ids);
    }
    leadership_->next_rebalance_time = now + options_.rebalance_interval;
  }
}

void Controller::propose_update(pb::ControllerUpdate& update) {
  update.set_format_version(get_format_version());
  // After a failure, the next reports and the next plan yield the same changes again.
  leadership_->has_unapplied_proposal =
      log_host_.propose(kControllerPartitionId, update.SerializeAsString()).has_value();
  if (!leadership_->has_unapplied_proposal && leadership_->proposed_request) {
    send_response(*std::exchange(leadership_->proposed_request, std::nullopt),
                  make_error(ErrorCode::kNoQuorum, "the controller's log refused the change"));
  }
}

PlannerInput Controller::make_planner_input(Instant now) {
  PlannerInput input{.replication_factor = options_.replication_factor,
                     .partitions_per_sequencer = options_.partitions_per_sequencer,
                     .allows_rebalancing = now >= leadership_->next_rebalance_time};
  input.existing_partition_count = leadership_->tracker.get_last_partition_id().value;
  input.partition_count_min =
      std::max({leadership_->tracker.get_last_partition_id().value,
                leadership_->requested_partition_count, options_.partition_count_min});
  for (const auto& [node_id, description] : nodes_) {
    if (description.role() != pb::NODE_ROLE_SEQUENCER) {
      continue;
    }
    const NodeStatus& status = leadership_->statuses.at(node_id);
    SequencerState state = SequencerState::kDown;
    const bool is_usable = status.is_alive && !status.load.is_disk_unusable();
    if (drained_ids_.contains(node_id) ||
        (!is_usable && now - status.last_usable_time > options_.replacement_delay)) {
      state = SequencerState::kLost;
    } else if (is_usable) {
      state = status.load.is_degraded() || status.load.is_stopping() ? SequencerState::kDegraded
                                                                     : SequencerState::kHealthy;
    }
    const pb::NodeEntry* entry = cluster_.find_node(node_id);
    input.sequencers.push_back(
        {.node_id = node_id,
         .zone = description.zone(),
         .state = state,
         .is_noisy = is_noisy(entry),
         .is_evicted = is_evicted(entry),
         .is_busy = status.load.main_loop_utilization() > kBusyUtilizationMin});
  }
  if (is_sparse()) {
    for (const ControllerAddress& controller : cluster_.get_controllers()) {
      input.reserved_node_ids.push_back(controller.node_id);
    }
  }
  const Duration creation_delay = get_creation_delay();
  for (const auto& [partition_id, partition] : partitions_) {
    PlannedPartition& planned = input.partitions.emplace_back(PlannedPartition{partition_id});
    for (const uint32_t node_id : partition.desired_node_ids()) {
      planned.node_ids.push_back(NodeId{node_id});
    }
    planned.leader_id = cluster_.find_leader(partition_id).value_or(NodeId{});
    planned.is_pending = partition.phase() == pb::PARTITION_PHASE_PENDING;
    if (planned.is_pending) {
      planned.leaderless_duration =
          leadership_->tracker.measure_leaderless_duration(partition, now) - creation_delay;
    }
    if (const auto load = leadership_->partition_loads.find(partition_id);
        load != leadership_->partition_loads.end()) {
      planned.cost = get_partition_cost(load->second.live_arena_count(),
                                        leadership_->command_rates[partition_id].get_mean());
    }
  }
  return input;
}

Duration Controller::get_creation_delay() const {
  const auto pending_count =
      std::ranges::count(partitions_, pb::PARTITION_PHASE_PENDING,
                         [](const auto& entry) { return entry.second.phase(); });
  return is_sparse() ? kCreationDelayPerPartition * pending_count : Duration{};
}

bool Controller::is_partition_member(NodeId node_id) const {
  return std::ranges::any_of(partitions_, [&](const auto& entry) {
    return std::ranges::count(entry.second.desired_node_ids(), node_id.value) > 0;
  });
}

pb::ClusterMap Controller::make_map() const {
  pb::ClusterMap map;
  map.set_term(leadership_->term.value);
  map.set_cluster_history_id(history_id_.value);
  map.set_sequence(leadership_->map_sequence);
  map.set_cluster_version(version_);
  map.set_is_sparse(is_sparse());
  map.set_acknowledged_sequence(leadership_->map_sequence);
  map.set_requests_reports(!leadership_->report_queries.empty() &&
                           leadership_->report_queries.back().map_sequence == map.sequence());
  for (const ControllerAddress& controller : cluster_.get_controllers()) {
    map.add_controller_node_ids(controller.node_id.value);
  }
  if (const ControllerHostList& hosts = cluster_.get_controller_hosts(); hosts.is_committed()) {
    *map.mutable_controller_hosts() = hosts.get_list();
  }
  for (const auto& [node_id, description] : nodes_) {
    const NodeStatus& status = leadership_->statuses.at(node_id);
    pb::NodeEntry& entry = *map.add_nodes();
    *entry.mutable_description() = description;
    entry.set_is_alive(status.is_alive);
    if (status.is_alive) {
      map.set_acknowledged_sequence(
          status.load.map_term() == map.term()
              ? std::min(map.acknowledged_sequence(), status.load.map_sequence())
              : 0);
    }
    *entry.mutable_load() = status.load;
    outliers_.write_eviction(entry);
    entry.set_is_drain_requested(drained_ids_.contains(node_id));
    entry.set_is_draining(entry.is_drain_requested() ||
                          (status.is_alive && status.load.is_stopping()));
  }
  for (const auto& [partition_id, partition] : partitions_) {
    if (partition.phase() == pb::PARTITION_PHASE_PENDING) {
      *map.add_pending_partitions() = partition;
      continue;
    }
    pb::PartitionEntry& entry = *map.add_partitions();
    entry = partition;
    if (const std::optional<NodeId> leader_id = cluster_.find_leader(partition_id)) {
      entry.set_leader_node_id(leader_id->value);
      entry.set_leader_term(cluster_.get_leader_term(partition_id).value);
    }
    entry.set_has_no_log(environment_.get_time() >= leadership_->reports_complete_time &&
                         !leadership_->tracker.has_log(partition));
    leadership_->recovery.add_refusals(leadership_->tracker, entry);
    if (const auto load = leadership_->partition_loads.find(partition_id);
        load != leadership_->partition_loads.end()) {
      *entry.mutable_load() = load->second;
    }
  }
  map.mutable_decommissioned_node_ids()->Assign(decommissioned_ids_.begin(),
                                                decommissioned_ids_.end());
  write_revocations(revocations_, *map.mutable_revocations());
  *map.mutable_keys() = keys_.get_registry().serialize();
  return map;
}

}  // namespace tickarena
