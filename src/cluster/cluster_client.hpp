#pragma once

#include <functional>
#include <map>
#include <optional>
#include <set>
#include <string>
#include <vector>

#include "base/cluster_history.hpp"
#include "cluster/controller_requests.hpp"
#include "cluster/link_planner.hpp"
#include "cluster/map_offers.hpp"
#include "cluster/map_sender.hpp"
#include "cluster/process_load_meter.hpp"
#include "cluster/retained_map_state.hpp"
#include "cluster/rollback_detector.hpp"
#include "cluster/term_end_table.hpp"
#include "net/peer_network.hpp"
#include "proto/cluster.pb.h"

namespace tickarena {

class ClusterObserver {
 public:
  virtual ~ClusterObserver() = default;

  virtual void on_map_changed() {}
  /// Precedes every later message of the offering sequencer.
  virtual void on_map_offered(const pb::MapOffer& /*offer*/) {}
  virtual void on_controller_hosts_changed() {}
  /// The sequencers hold another cluster history than before, or were rolled back. Nothing that was
  /// derived from the previous history is valid, even if its ids and terms recur. Never called on a
  /// sequencer.
  virtual void on_history_changed() {}
  /// ClusterClient::find_leader() changed for `partition_id`, or its leader began a new term.
  /// State that the previous leader held for this node is gone.
  virtual void on_leader_changed(PartitionId /*partition_id*/) {}
  /// A node has answered ClusterClient::request_term_end().
  virtual void on_term_end(const pb::TermEnd& /*term_end*/) {}
  /// Adds the role's load to the periodic report to the controller, and sets its `problem` if the
  /// role is not ready.
  virtual void add_load(pb::NodeReport& /*report*/) {}
};

/// Every node's view of the cluster. Registers the node with the controller, keeps the newest
/// cluster map, opens the links that the node's role needs, and tracks partition leaders.
///
/// Leaders announce themselves on their links, so failover does not involve the controller. A
/// role must call use_partition() and use_node() for the links that it needs.
class ClusterClient final : private PeerHandler, private Poller {
 public:
  using NodeRequestCallback = ControllerRequests::Callback;

  ClusterClient(Environment& environment, PeerNetwork& network, pb::NodeDescription description,
                std::vector<ControllerAddress> controllers, Release release = {});

  void add_observer(ClusterObserver& observer);
  /// Ties a sequencer to the history of its data. Other nodes follow the controller's leader.
  void set_history_store(HistoryStore& store) { history_store_ = &store; }

  [[nodiscard]] const pb::NodeDescription& get_description() const { return description_; }
  [[nodiscard]] const Release& get_release() const { return release_; }
  /// Returns the highest cluster version that this node has seen. It has no link of a lower one.
  [[nodiscard]] ClusterVersion get_version() const { return version_; }
  /// Returns what this node may write.
  [[nodiscard]] const VersionFormats& get_formats() const { return release_.get_formats(version_); }
  void raise_version(uint32_t version);
  /// Empty until the first map arrives. Nodes and partitions are in ascending order of id.
  [[nodiscard]] const pb::ClusterMap& get_map() const { return map_; }
  /// Includes the leaving hosts.
  [[nodiscard]] const std::vector<ControllerAddress>& get_controllers() const {
    return links_.get_controllers();
  }
  [[nodiscard]] const ControllerHostList& get_controller_hosts() const { return hosts_; }
  /// Ignores a list that is older than this node's, or of another history.
  void adopt_controller_hosts(const pb::ControllerHosts& list);
  /// Returns the controller hosts and the sequencers in the map.
  [[nodiscard]] std::set<NodeId> get_sequencer_ids() const;
  /// Says that this node has no leader of the controller, which hosts it does not reach, and why.
  [[nodiscard]] std::string describe_controller_outage() const;
  /// Of the nodes of `role` in the map.
  [[nodiscard]] const Neighborhoods& get_neighborhoods(pb::NodeRole role) const {
    return links_.get_neighborhoods(role);
  }
  [[nodiscard]] const pb::NodeEntry* find_node(NodeId node_id) const;
  [[nodiscard]] const pb::PartitionEntry* find_partition(PartitionId partition_id) const;
  /// Returns the connected node that announced leadership of `partition_id` in the highest known
  /// term and has not resigned.
  [[nodiscard]] std::optional<NodeId> find_leader(PartitionId partition_id) const;
  /// As find_leader(), or else the leader in the map, unless this node fails to reach that one or
  /// has its announcements.
  [[nodiscard]] std::optional<NodeId> find_known_leader(PartitionId partition_id) const;
  /// Returns the term of find_known_leader(), or else the highest announced one, or 0.
  [[nodiscard]] Term get_leader_term(PartitionId partition_id) const;
  /// Returns a lower bound, on the local clock, of the start of the leader's process.
  [[nodiscard]] Instant get_leader_start_time(PartitionId partition_id) const;
  /// Returns true if `node_id` is this node or has an open link to it.
  [[nodiscard]] bool is_linked(NodeId node_id) const {
    return node_id.value == description_.node_id() || network_.is_connected(node_id);
  }
  /// As is_linked(). Also true for a live node to which no link is expected.
  [[nodiscard]] bool is_reachable(NodeId node_id) const;
  /// Returns true if the controller has a leader and a map has arrived recently.
  [[nodiscard]] bool is_map_current() const;
  /// Returns true if a linked sequencer names `node_id` in its pb::ResponsiveNodes. Unlike the
  /// map, this stays current while the controller has no leader.
  [[nodiscard]] bool is_reached_by_sequencer(NodeId node_id) const;

  /// Returns true if this node is stopping or an operator drains it.
  [[nodiscard]] bool is_draining() const { return is_draining(NodeId{description_.node_id()}); }
  /// The same for a linked node. It learns of a stop even while the controller is down.
  [[nodiscard]] bool is_draining(NodeId node_id) const;
  [[nodiscard]] bool is_stopping() const { return is_stopping_; }
  /// Returns true if this node is linked to half of the live nodes of `role` that it needs, and to
  /// `count_min` nodes of `role` unless the cluster has fewer.
  [[nodiscard]] bool reaches_role(pb::NodeRole role, size_t count_min) const;
  /// Fails, with the reason, unless this node is in service and can do all the work of its role.
  [[nodiscard]] Result<void> check_readiness() const;
  /// Fails if most partitions lack a leader, or this node misses one that the controller reaches.
  [[nodiscard]] Result<void> check_leaders() const;
  /// Returns this node's load as of its last report, which is at most 250 ms old.
  [[nodiscard]] const pb::NodeLoad& get_load() const { return load_; }

  /// Keeps links to all members of `partition_id` for LinkPlanner::kLeaseDuration, so that
  /// find_leader() knows its leader. Call it when work begins, and from add_load() while it lasts.
  void use_partition(PartitionId partition_id);
  /// The same for one node.
  void use_node(NodeId node_id) { links_.use_node(node_id); }

  /// Tells the linked nodes and the controller that this process is about to exit.
  void announce_stop();
  /// Asks the controller to apply `action`. On success, get_map() shows the effect. `callback` may
  /// run during the call.
  void send_node_request(NodeId node_id, pb::NodeAction action, NodeRequestCallback callback);
  void send_controller_replacement(NodeId node_id, NodeId replacement_id,
                                   NodeRequestCallback callback);
  /// As send_node_request(), for a sequencer.
  void send_key_change(const pb::KeyChange& change, NodeRequestCallback callback);
  /// Succeeds once a majority has confirmed the controller's leader, whose earlier maps have then
  /// arrived. `callback` may run during the call.
  void confirm_controller(NodeRequestCallback callback);
  /// As confirm_controller(). On success, even a sparse map has the newest loads of all nodes.
  void fetch_loads(NodeRequestCallback callback);
  /// As fetch_loads(). On success, every node that get_map() shows as alive and without a
  /// problem has reported since this call.
  void collect_reports(NodeRequestCallback callback);
  /// For a partition that get_map() lacks, which may be outdated. Calls `callback` with kNotFound
  /// and `not_found_message` only if the controller confirms that `partition_id` does not exist,
  /// and otherwise with kUnavailable. `callback` may run during the call.
  void explain_unknown_partition(PartitionId partition_id, std::string not_found_message,
                                 std::function<void(tl::unexpected<Error>)> callback);
  /// Tells all nodes, this one included, that this sequencer gained or lost leadership.
  void announce_leadership(PartitionId partition_id, Term term, bool is_leader,
                           const std::vector<pb::TermEnd>& term_ends = {});
  /// Asks all linked nodes, this one included, whether a leader has announced the end of `term`.
  void request_term_end(PartitionId partition_id, Term term);
  /// Sends the controller's `map` to all nodes, this one included.
  void publish_map(pb::ClusterMap map) { map_sender_.publish_map(std::move(map)); }
  [[nodiscard]] MapSender& get_map_sender() { return map_sender_; }

 private:
  struct Leader {
    Term term;
    std::optional<NodeId> node_id;

    bool operator==(const Leader&) const = default;
  };

  struct ProcessStart {
    int64_t peer_time_ns = 0;
    /// Converted only once, because a later conversion adds the time for which the peer's clock
    /// was suspended.
    std::optional<Instant> local_time;
  };

  void on_peer_connected(NodeId node_id) override;
  void on_peer_disconnected(NodeId node_id, CloseReason reason) override;
  void on_peer_message(NodeId node_id, Channel channel, ByteView message) override;
  Instant poll() override;

  [[nodiscard]] ClusterHistoryId get_history_id() const;
  /// Returns false if `message` is of another history than this node, which it may change.
  bool admit_message(NodeId node_id, const pb::ClusterMessage& message);
  void leave_history();
  /// Returns the message without a body.
  [[nodiscard]] pb::ClusterMessage make_greeting() const;
  void receive_greeting(NodeId node_id, const pb::ClusterMessage& message);
  void handle_hosts_change();
  /// Drops the leaders, the links and what the observers derived from the sequencers' data.
  void discard_derived_state();
  void record_process_start(NodeId node_id, const pb::LeaderAnnouncement& announcement);
  /// On the local clock; Instant::min() if it is unknown.
  [[nodiscard]] Instant get_process_start_time(NodeId node_id) const;
  /// Returns true if `announcement` shows that the sequencers were rolled back.
  [[nodiscard]] bool detect_rollback(NodeId node_id, const pb::LeaderAnnouncement& announcement);
  void send_message(NodeId node_id, pb::ClusterMessage message);
  void broadcast(pb::ClusterMessage message);
  void send_confirmation_query(const pb::PartitionQuery& query, NodeRequestCallback callback);
  void send_report(Instant now);
  void publish_responsive_nodes();
  /// Returns what keeps a node of any role from being ready, or an empty string.
  [[nodiscard]] std::string find_problem() const;
  void send_controller_request(pb::ControllerMessage message, NodeRequestCallback callback);
  /// Retains the state of `map_` if `controller_term` is of a later generation.
  void retain_map_state(Term controller_term);
  [[nodiscard]] bool holds_ticks() const;
  /// Makes a delta in `message` a whole map, unless it applies to `map_`.
  [[nodiscard]] Result<void> decode_map(NodeId sender_id, pb::ClusterMessage& message);
  void receive_map(NodeId sender_id, pb::ClusterMap&& map);
  void receive_offer(NodeId sender_id, pb::ClusterMessage&& message);
  /// Applies the revocations and key states of the offers that are of this node's history.
  void merge_offers();
  void install_map(NodeId sender_id, pb::ClusterMap&& map);
  void install_delta(pb::ClusterMap&& delta);
  void handle_map_change();
  void record_announcement(NodeId node_id, const pb::LeaderAnnouncement& announcement);
  void notify_leader_changed(PartitionId partition_id);

  Environment& environment_;
  PeerNetwork& network_;
  pb::NodeDescription description_;
  Release release_;
  ClusterVersion version_ = kFirstClusterVersion;
  std::vector<ClusterObserver*> observers_;
  HistoryStore* history_store_ = nullptr;
  /// On a sequencer, the last one that it has broadcast.
  ClusterHistoryId history_id_;
  /// Of the linked sequencers.
  std::map<NodeId, ClusterHistoryId> peer_history_ids_;
  /// The controller's leader, if its history is not that of `history_store_`.
  std::optional<NodeId> foreign_controller_id_;
  pb::ClusterMap map_;
  Instant map_time_{};
  /// The node whose last map on its link is `map_`, so that its deltas apply to that.
  std::optional<NodeId> map_source_id_;
  /// The last sparse map on the link of each other controller host.
  std::map<NodeId, pb::ClusterMap> delta_bases_;
  MapSender map_sender_{network_, map_};
  MapOffers map_offers_{map_};
  /// The last offer of each link while this node has no history. The sender's may be a foreign one.
  std::map<NodeId, pb::ClusterMessage> unmerged_offers_;
  ControllerHostList hosts_;
  LinkPlanner links_;
  /// The newest map of an announced leader whose maps precede `map_`, while it is being confirmed.
  std::optional<pb::ClusterMap> unconfirmed_map_;
  uint64_t map_confirmation_count_ = 0;
  std::map<PartitionId, Leader> leaders_;
  /// Of each node that has sent an announcement.
  std::map<NodeId, ProcessStart> process_starts_;
  TermEndTable term_ends_;
  RetainedMapState retained_state_;
  RollbackDetector rollback_detector_;
  Instant start_time_ = environment_.get_time();
  /// The announcements of the partitions that this node leads.
  std::map<PartitionId, pb::ClusterMessage> own_announcements_;
  /// The sequencers whose current link has carried a greeting, which their announcements accompany.
  std::set<NodeId> greeting_sender_ids_;
  bool is_stopping_ = false;
  /// The nodes whose current link has carried a stop notice.
  std::set<NodeId> stopping_ids_;
  /// The latest ResponsiveNodes of each linked sequencer, and the latest that this one has sent.
  std::map<NodeId, pb::ResponsiveNodes> responsive_nodes_;
  pb::ClusterMessage own_responsive_nodes_;
  ControllerRequests requests_{environment_, network_};
  pb::NodeLoad load_;
  Instant next_report_time_{};
  /// An idle node sends every second report, unless it has news.
  bool can_omit_report_ = false;
  ProcessLoadMeter load_meter_;
};

}  // namespace tickarena
