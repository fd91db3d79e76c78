#include "cluster/cluster_client.hpp"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <utility>

#include "cluster/map_delta.hpp"

namespace tickarena {
namespace {

constexpr Duration kReportInterval = 250ms;
/// check_role_counts() needs no more.
constexpr int kResponsiveNodeCountMax = 2;

pb::ClusterMessage make_stop_notice() {
  pb::ClusterMessage message;
  message.mutable_stop_notice();
  return message;
}

}  // namespace

ClusterClient::ClusterClient(Environment& environment, PeerNetwork& network,
                             pb::NodeDescription description,
                             std::vector<ControllerAddress> controllers, Release release)
    : environment_(environment),
      network_(network),
      description_(std::move(description)),
      release_(std::move(release)),
      links_(environment, network, description_, std::move(controllers), map_),
      load_meter_(environment, description_.role(), kReportInterval) {
  load_.set_problem("the node is starting");
  description_.set_version_max(release_.get_newest_version());
  network_.set_versions({version_, release_.get_newest_version()});
  network_.add_handler(Channel::kCluster, *this);
  environment_.add_poller(*this);
}

void ClusterClient::raise_version(uint32_t version) {
  if (version > version_) {
    version_ = static_cast<ClusterVersion>(std::min<uint32_t>(version, UINT16_MAX));
    spdlog::info("the cluster has cluster_version={}", version_);
    network_.set_versions({version_, release_.get_newest_version()});
  }
}

void ClusterClient::add_observer(ClusterObserver& observer) {
  observers_.push_back(&observer);
}

const pb::NodeEntry* ClusterClient::find_node(NodeId node_id) const {
  return find_map_entry(map_.nodes(), node_id.value);
}

const pb::PartitionEntry* ClusterClient::find_partition(PartitionId partition_id) const {
  return find_map_entry(map_.partitions(), partition_id.value);
}

std::optional<NodeId> ClusterClient::find_leader(PartitionId partition_id) const {
  const auto leader = leaders_.find(partition_id);
  return leader == leaders_.end() ? std::nullopt : leader->second.node_id;
}

std::optional<NodeId> ClusterClient::find_known_leader(PartitionId partition_id) const {
  if (const std::optional<NodeId> leader_id = find_leader(partition_id);
      leader_id || !map_.is_sparse()) {
    return leader_id;
  }
  const pb::PartitionEntry* partition = find_partition(partition_id);
  const NodeId leader_id{partition == nullptr ? 0 : partition->leader_node_id()};
  return leader_id != NodeId{} && is_reachable(leader_id) ? std::optional(leader_id) : std::nullopt;
}

Term ClusterClient::get_leader_term(PartitionId partition_id) const {
  if (!find_leader(partition_id) && find_known_leader(partition_id)) {
    return {find_partition(partition_id)->leader_term()};
  }
  return leaders_.contains(partition_id) ? leaders_.at(partition_id).term : Term{};
}

bool ClusterClient::is_reachable(NodeId node_id) const {
  const pb::NodeEntry* node = map_.is_sparse() ? find_node(node_id) : nullptr;
  return is_linked(node_id) || (node != nullptr && node->is_alive() && !links_.expects_link(*node));
}

Instant ClusterClient::get_leader_start_time(PartitionId partition_id) const {
  return get_process_start_time(find_leader(partition_id).value_or(NodeId{}));
}

bool ClusterClient::is_reached_by_sequencer(NodeId node_id) const {
  return std::ranges::any_of(responsive_nodes_, [&](const auto& entry) {
    return std::ranges::count(entry.second.node_ids(), node_id.value) > 0;
  });
}

bool ClusterClient::is_draining(NodeId node_id) const {
  const pb::NodeEntry* node = find_node(node_id);
  return (node != nullptr && node->is_drain_requested()) ||
         (node_id.value == description_.node_id() ? is_stopping_ : stopping_ids_.contains(node_id));
}

Result<void> ClusterClient::check_readiness() const {
  if (is_draining()) {
    return make_error(ErrorCode::kUnavailable, "the node is draining");
  }
  if (!load_.problem().empty()) {
    return make_error(ErrorCode::kUnavailable, "{}", load_.problem());
  }
  return {};
}

void ClusterClient::announce_stop() {
  is_stopping_ = true;
  broadcast(make_stop_notice());
  send_report(environment_.get_time());
}

void ClusterClient::send_node_request(NodeId node_id, pb::NodeAction action,
                                      NodeRequestCallback callback) {
  pb::ControllerMessage message;
  pb::NodeRequest& request = *message.mutable_node_request();
  request.set_node_id(node_id.value);
  request.set_action(action);
  send_controller_request(std::move(message), std::move(callback));
}

void ClusterClient::send_key_change(const pb::KeyChange& change, NodeRequestCallback callback) {
  pb::ControllerMessage message;
  *message.mutable_node_request()->mutable_key_change() = change;
  send_controller_request(std::move(message), std::move(callback));
}

void ClusterClient::confirm_controller(NodeRequestCallback callback) {
  send_confirmation_query({}, std::move(callback));
}

void ClusterClient::fetch_loads(NodeRequestCallback callback) {
  pb::PartitionQuery query;
  query.set_needs_all_loads(true);
  send_confirmation_query(query, std::move(callback));
}

void ClusterClient::collect_reports(NodeRequestCallback callback) {
  pb::PartitionQuery query;
  query.set_needs_all_loads(true);
  query.set_collects_reports(true);
  send_confirmation_query(query, std::move(callback));
}

void ClusterClient::send_confirmation_query(const pb::PartitionQuery& query,
                                            NodeRequestCallback callback) {
  pb::ControllerMessage message;
  *message.mutable_partition_query() = query;
  send_controller_request(
      std::move(message), [callback = std::move(callback)](const Result<void>& result) {
        callback(!result && result.error().code == ErrorCode::kNotFound ? Result<void>() : result);
      });
}

void ClusterClient::explain_unknown_partition(PartitionId partition_id,
                                              std::string not_found_message,
                                              std::function<void(tl::unexpected<Error>)> callback) {
  pb::ControllerMessage message;
  message.mutable_partition_query()->set_partition_id(partition_id.value);
  send_controller_request(
      std::move(message), [partition_id, not_found_message = std::move(not_found_message),
                           callback = std::move(callback)](const Result<void>& result) {
        if (!result && result.error().code == ErrorCode::kNotFound) {
          callback(make_error(ErrorCode::kNotFound, "{}", not_found_message));
        } else {
          callback(make_error(ErrorCode::kUnavailable,
                              "partition_id={} is not in this node's map: {}", partition_id,
                              result ? "the map is outdated" : result.error().message));
        }
      });
}

void ClusterClient::send_controller_request(pb::ControllerMessage message,
                                            NodeRequestCallback callback) {
  requests_.send_request(find_leader(kControllerPartitionId), std::move(message),
                         std::move(callback));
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

ClusterHistoryId ClusterClient::get_history_id() const {
  return history_store_ != nullptr ? history_store_->get_history_id() : history_id_;
}

bool ClusterClient::admit_message(NodeId node_id, const pb::ClusterMessage& message) {
  const ClusterHistoryId history_id{message.has_map() ? message.map().cluster_history_id()
                                                      : message.cluster_history_id()};
  if (history_id == kNoHistory) {
    return true;
  }
  peer_history_ids_[node_id] = history_id;
  const bool is_current = message.announcement().is_leader() &&
                          message.announcement().partition_id() == kControllerPartitionId.value;
  if (history_store_ != nullptr && (is_current || message.has_map())) {
    history_store_->observe_history(history_id, is_current);
  } else if (history_store_ == nullptr && history_id != history_id_ &&
             (is_current || (message.has_map() && history_id_ == kNoHistory))) {
    const bool had_history = std::exchange(history_id_, history_id) != kNoHistory;
    if (had_history || std::ranges::any_of(peer_history_ids_, [&](const auto& entry) {
          return !are_histories_compatible(entry.second, history_id);
        })) {
      leave_history();
      return false;
    }
  }
  const bool is_compatible = are_histories_compatible(history_id, get_history_id());
  if (is_current) {
    foreign_controller_id_ = is_compatible ? std::nullopt : std::optional(node_id);
  }
  if (!is_compatible) {
    network_.restrict_link(node_id);
    // The other members of this node's partitions may need its answers to recover.
    if (foreign_controller_id_ == node_id && message.has_map()) {
      links_.connect_dense_nodes(message.map());
    }
  }
  return is_compatible;
}

void ClusterClient::leave_history() {
  spdlog::warn(
      "the sequencers have cluster_history_id={:x}; discarding all state of other histories",
      history_id_.value);
  map_.Clear();
  map_source_id_.reset();
  links_.apply_map();
  term_ends_ = {};
  retained_state_ = {};
  rollback_detector_ = {};
  discard_derived_state();
}

void ClusterClient::discard_derived_state() {
  leaders_.clear();
  // That ends all subscriptions and sessions, and makes the sequencers repeat their announcements.
  for (const NodeId node_id : network_.get_connected_nodes()) {
    network_.reset_link(node_id);
  }
  for (ClusterObserver* observer : observers_) {
    observer->on_history_changed();
  }
}

void ClusterClient::send_message(NodeId node_id, pb::ClusterMessage message) {
  message.set_cluster_history_id(get_history_id().value);
  network_.send(node_id, Channel::kCluster, message);
}

void ClusterClient::broadcast(pb::ClusterMessage message) {
  if (history_store_ != nullptr) {
    message.set_cluster_history_id(get_history_id().value);
  }
  const Bytes bytes = message.SerializeAsString();
  network_.send_bytes(network_.get_node_id(), Channel::kCluster, bytes);
  for (const NodeId node_id : network_.get_connected_nodes()) {
    network_.send_bytes(node_id, Channel::kCluster, bytes);
  }
}

void ClusterClient::on_peer_connected(NodeId node_id) {
  if (history_store_ != nullptr) {
    send_message(node_id, {});
  }
  // Every sequencer passes on its map, so that a node can start while the controller is down.
  if (description_.role() == pb::NODE_ROLE_SEQUENCER) {
    map_sender_.handle_connection(node_id);
  }
  if (is_stopping_) {
    network_.send(node_id, Channel::kCluster, make_stop_notice());
  }
  if (own_responsive_nodes_.has_responsive_nodes()) {
    send_message(node_id, own_responsive_nodes_);
  }
  for (const auto& [partition_id, message] : own_announcements_) {
    send_message(node_id, message);
  }
}

void ClusterClient::on_peer_disconnected(NodeId node_id, CloseReason /*reason*/) {
  stopping_ids_.erase(node_id);
  responsive_nodes_.erase(node_id);
  peer_history_ids_.erase(node_id);
  delta_bases_.erase(node_id);
  if (map_source_id_ == node_id) {
    map_source_id_.reset();
  }
  map_sender_.handle_disconnection(node_id);
  map_offers_.remove_offer(node_id);
  for (auto& [partition_id, leader] : leaders_) {
    if (leader.node_id == node_id) {
      leader.node_id.reset();
      notify_leader_changed(partition_id);
    }
  }
}

void ClusterClient::on_peer_message(NodeId node_id, Channel /*channel*/, ByteView message) {
  pb::ClusterMessage parsed;
  if (!parsed.ParseFromArray(message.data(), static_cast<int>(message.size())) ||
      !expand_message(parsed) || !decode_map(node_id, parsed)) {
    network_.reset_link(node_id);
  } else if (!admit_message(node_id, parsed)) {
    return;
  } else if (parsed.has_map_offer()) {
    map_offers_.add_offer(node_id, parsed.map_offer(), environment_.get_time());
  } else if (parsed.has_map_request() && description_.role() == pb::NODE_ROLE_SEQUENCER) {
    map_sender_.answer_map_request(node_id);
  } else if (parsed.has_map() && parsed.base_sequence() != 0) {
    install_delta(std::move(*parsed.mutable_map()));
  } else if (parsed.has_map()) {
    receive_map(node_id, std::move(*parsed.mutable_map()));
  } else if (parsed.has_announcement()) {
    record_announcement(node_id, parsed.announcement());
  } else if (parsed.has_stop_notice()) {
    stopping_ids_.insert(node_id);
  } else if (parsed.has_responsive_nodes()) {
    responsive_nodes_[node_id] = parsed.responsive_nodes();
  } else if (parsed.has_node_response()) {
    requests_.finish_request(parsed.node_response());
  } else if (parsed.has_term_end_query()) {
    if (const pb::TermEnd* term_end = term_ends_.find_term_end(parsed.term_end_query())) {
      pb::ClusterMessage answer;
      *answer.mutable_term_end() = *term_end;
      network_.send(node_id, Channel::kCluster, answer);
    }
  } else if (parsed.has_term_end()) {
    for (ClusterObserver* observer : observers_) {
      observer->on_term_end(parsed.term_end());
    }
  }
}

Instant ClusterClient::poll() {
  const Instant now = environment_.get_time();
  if (history_id_ != get_history_id()) {
    history_id_ = get_history_id();
    broadcast({});
  }
  if (now >= next_report_time_) {
    next_report_time_ = now + kReportInterval;
    links_.renew_leases(find_leader(kControllerPartitionId).has_value());
    send_report(now);
    publish_responsive_nodes();
    if (const std::optional<NodeId> node_id = map_offers_.take_due_offer(now)) {
      pb::ClusterMessage request;
      request.mutable_map_request();
      network_.send(*node_id, Channel::kCluster, request);
    }
  }
  requests_.expire_requests(now);
  return next_report_time_;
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
  load_ = report.load();
  if (controller_id) {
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

std::set<NodeId> ClusterClient::get_sequencer_ids() const {
  std::set<NodeId> node_ids;
  for (const ControllerAddress& controller : get_controllers()) {
    node_ids.insert(controller.node_id);
  }
  const std::vector<NodeId>& map_ids = get_neighborhoods(pb::NODE_ROLE_SEQUENCER).get_node_ids();
  node_ids.insert(map_ids.begin(), map_ids.end());
  return node_ids;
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
  // Only a sequencer knows which members vote and have a log, and so whether declare-lost suffices.
  return fmt::format(
      "the controller has no leader, and sequencers [{}] are unreachable; start them, or see "
      "{}`tickarena log force-recovery`",
      fmt::join(missing_ids, ", "),
      2 * missing_ids.size() < get_controllers().size()
          ? "`tickarena log declare-lost` or, if `tickarena log status` says that no majority of "
            "voters has a log, "
          : "");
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
    unconfirmed_map_.reset();
  }
  for (ClusterObserver* observer : observers_) {
    observer->on_leader_changed(partition_id);
  }
}

}  // namespace tickarena
