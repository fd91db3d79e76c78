#pragma once

#include <google/protobuf/message_lite.h>

#include <memory>
#include <optional>
#include <string>
#include <vector>

#include "base/environment.hpp"
#include "base/release.hpp"

namespace tickarena {

/// Identifies the protocol, and so the Protobuf type, of a message between nodes.
enum class Channel : uint8_t {
  kCluster = 1,     ///< ClusterMessage: maps and leader announcements, to every node.
  kController = 2,  ///< ControllerMessage: every node to the controller.
  kConsensus = 3,   ///< Between members of a log.
  kBlob = 4,        ///< Backfill and repair of stored data, between members of a log.
  kSession = 5,     ///< Commands and outcomes, between gateway and sequencer.
  kArena = 6,       ///< Arena administration and history, between gateway and sequencer.
  kReplica = 7,     ///< Ticks, hashes and checkpoints, between sequencer and simulator.
  kWatch = 8,       ///< Replica sets and arena status, between router and sequencer.
  kFrame = 9,       ///< Frames and snapshots, to a router from a simulator or another router.
  kOperator = 10,   ///< Log status and forced recovery, between the CLI and a sequencer.
  kDirectory = 11,  ///< Responses to a sequencer's requests on kArena.
  /// StudentNetwork: from a gateway through a sequencer to routers.
  kStudentNetwork = 12,
};

/// Messages are ordered within a lane only.
enum class Lane : uint8_t {
  kLive,
  /// Sent in small chunks that let kLive messages pass.
  kBulk,
};

enum class PeerSecurity : uint8_t {
  /// Plain TCP: a peer's claim of a node id is believed.
  kNone,
  /// A peer's certificate must name the node id that it claims. One that claims an operator id must
  /// present the certificate of the node to which it links.
  kMutualTls,
};

class PeerHandler {
 public:
  virtual ~PeerHandler() = default;

  /// A link to `node_id` opened. Link events alternate with on_peer_disconnected().
  virtual void on_peer_connected(NodeId /*node_id*/) {}
  virtual void on_peer_disconnected(NodeId /*node_id*/, CloseReason /*reason*/) {}
  /// `message` is the serialized Protobuf message, valid during the call only.
  virtual void on_peer_message(NodeId node_id, Channel channel, ByteView message) = 0;
};

/// Message links between this node and others, one stream per pair.
///
/// While a link is open, its messages arrive once and in order. When it closes, both ends are
/// told and any suffix of the messages may be lost, so state that a peer holds for a link (a
/// subscription, a session) ends with it. All messages for one peer that are sent in one
/// iteration of the event loop leave in one write. A link closes when its peer is silent for two
/// seconds or its send queue overflows. Handlers are never called from inside a call to this
/// class.
///
/// If only the path between two nodes is cut, their link closes and reopens through a relay
/// (PeerRelay), within 0.3 s if it is in use. A direct link replaces that one when a dial succeeds.
class PeerNetwork {
 public:
  /// Peers with another `cluster_id` are rejected. With mutual TLS, an operator may leave it empty.
  PeerNetwork(Environment& environment, NodeId node_id, std::string cluster_id,
              PeerSecurity security = PeerSecurity::kNone);
  ~PeerNetwork();

  /// Sets the versions that links may negotiate, and closes the links of lower ones.
  void set_versions(VersionRange versions);

  Result<void> listen(const std::string& address);
  /// Keeps a link to `node_id` open from now on, reconnecting as needed. One or both nodes of a
  /// pair call this. A repeated call updates the arguments. With `is_peer_down`, dials back off to
  /// 3 s and no relay is probed.
  void connect(NodeId node_id, const std::string& address, bool is_peer_down = false);
  /// Undoes connect(). An open link stays open.
  void stop_connecting(NodeId node_id);
  /// For a large cluster. If both ends set this, a link closes after 5 s in which neither dials the
  /// other and it carries no data: only kCluster, kController and kConsensus. Links without
  /// messages are probed half as often, those without data may be silent for 6 s, and the node can
  /// become idle.
  void set_sparse(bool is_sparse);
  /// Makes the link to `node_id` count as if it had carried data, so that it is probed as often,
  /// and its silence is noticed as early, as if it were in use.
  void mark_link_active(NodeId node_id);
  /// Returns true if the network is sparse, and no link has carried data for 5 s.
  [[nodiscard]] bool is_idle() const;

  /// Names the nodes through which links may pass, the local one included if it is one of them.
  /// This node tries `probed_ids` first, and then the others to which it has a link.
  void set_relays(std::vector<NodeId> relay_ids, std::vector<NodeId> probed_ids = {});

  /// Delivers messages of `channel` to `handler`. Each distinct handler also receives every link
  /// event once, in order of registration.
  void add_handler(Channel channel, PeerHandler& handler);

  /// Drops `message` if no link to `node_id` is open. The local node is always connected, without
  /// link events.
  void send(NodeId node_id, Channel channel, const google::protobuf::MessageLite& message,
            Lane lane = Lane::kLive);
  /// As send(), for a message that is already serialized.
  void send_bytes(NodeId node_id, Channel channel, ByteView message, Lane lane = Lane::kLive);
  /// Writes queued messages now instead of at the end of the iteration.
  void flush();
  /// Closes the link to `node_id`, for example after a malformed message. It reopens by itself.
  void reset_link(NodeId node_id);
  /// For a peer of another cluster history: until its link closes, drops its messages on the
  /// channels that carry arena data and do not name their history.
  void restrict_link(NodeId node_id);

  [[nodiscard]] NodeId get_node_id() const;
  /// Without the instance id of ClusterConfig::get_qualified_id().
  [[nodiscard]] bool is_connected(NodeId node_id) const;
  /// Returns true if `node_id` is connected through a relay.
  [[nodiscard]] bool is_relayed(NodeId node_id) const;
  /// Returns true if `node_id` is connected, unless a probe has been unanswered for 0.5 s.
  [[nodiscard]] bool is_responsive(NodeId node_id) const;
  /// Returns why the last hello of the dialed node `node_id` was refused. Empty if it was accepted,
  /// or if the last dial did not connect.
  [[nodiscard]] std::string get_refusal(NodeId node_id) const;
  /// Returns the connected nodes other than the local one, in ascending order.
  [[nodiscard]] std::vector<NodeId> get_connected_nodes() const;
  /// Returns the version of the link to `node_id`, or 0 without one.
  [[nodiscard]] ClusterVersion get_version(NodeId node_id) const;
  /// Returns the process incarnation of the connected (or local) node `node_id`.
  [[nodiscard]] std::optional<Incarnation> get_incarnation(NodeId node_id) const;
  /// Returns zeros unless `node_id` has a direct link.
  [[nodiscard]] SegmentCounts get_segment_counts(NodeId node_id) const;
  /// Returns the bytes queued for `node_id` in `lane`, for flow control.
  [[nodiscard]] size_t get_queued_bytes(NodeId node_id, Lane lane) const;
  /// Returns the earliest local time at which the clock of the connected node `node_id` can have
  /// read `peer_time`. The first probe completes before a link counts as open.
  [[nodiscard]] std::optional<Instant> convert_peer_time(NodeId node_id, Instant peer_time) const;

 private:
  class Implementation;
  std::unique_ptr<Implementation> implementation_;
};

}  // namespace tickarena
