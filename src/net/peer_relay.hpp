#pragma once

#include <functional>
#include <map>
#include <optional>
#include <vector>

#include "base/environment.hpp"
#include "base/random.hpp"
#include "base/token_bucket.hpp"

namespace tickarena {

/// Tunnels: streams between two nodes whose direct path is cut, through a relay that reaches both.
/// Implements both ends and the relay, which keeps no state. Performs no I/O.
///
/// A tunnel opens only if the peer answers an indirect probe while it stays silent otherwise. A
/// slow, frozen or dead peer answers on both paths or on neither, so it gets none.
///
/// The relay names the sender of each packet from its own authenticated link, so the ends trust it
/// for each other's identity. Two relays therefore never link through a third.
class PeerRelay {
 public:
  /// The unacknowledged bytes of one direction, and so the most that a relay queues for it.
  static constexpr size_t kWindowBytes = 256 << 10;

  /// Queues one packet, `header` and `data`, on the direct link to a node. Returns false if there
  /// is none.
  using PacketSender = std::function<bool(NodeId node_id, ByteView header, ByteView data)>;

  /// Why a peer may need a tunnel.
  enum class Symptom : uint8_t { kSilentLink, kNoLink };

  /// `handler` gets the events of all tunnels.
  PeerRelay(NodeId node_id, Random& random, StreamHandler& handler, PacketSender send_packet)
      : node_id_(node_id),
        random_(random),
        handler_(handler),
        send_packet_(std::move(send_packet)) {}

  /// See PeerNetwork::set_relays().
  void set_relays(std::vector<NodeId> relay_ids, std::vector<NodeId> probed_ids) {
    relay_ids_ = std::move(relay_ids);
    probed_ids_ = probed_ids.empty() ? relay_ids_ : std::move(probed_ids);
  }
  /// Call it at every link check. Probes the peers in `symptoms` and opens the tunnels that are
  /// due.
  void check_peers(const std::map<NodeId, Symptom>& symptoms, Instant now);
  /// Handles a packet from the direct link to `sender_id`.
  Result<void> receive_packet(NodeId sender_id, ByteView bytes);
  /// Ends the tunnels through `relay_id`, whose direct link closed.
  void handle_disconnection(NodeId relay_id);

  /// Returns the other end of `tunnel_id`, or nothing if it is no tunnel.
  [[nodiscard]] std::optional<NodeId> find_peer(StreamId tunnel_id) const;
  /// As Environment::write() and Environment::close().
  size_t write(StreamId tunnel_id, ByteView data);
  void close(StreamId tunnel_id);

 private:
  enum class PacketType : uint8_t { kProbe, kProbeReply, kOpen, kData, kWindowUpdate, kClose };

  struct Route {
    NodeId relay_id;
    NodeId peer_id;

    bool operator==(const Route&) const = default;
  };

  struct Packet {
    PacketType type;
    /// In a probe and its reply, the prober's `check_count_`.
    StreamId tunnel_id;
    ByteView data;
  };

  struct Tunnel {
    Route route;
    /// True from this node's kOpen until the peer's first data.
    bool is_opening = false;
    size_t send_window_bytes = kWindowBytes;
    /// Received and not yet covered by a kWindowUpdate.
    size_t received_bytes = 0;
  };

  struct Suspect {
    /// Since the first symptom or, once there is one, since the first probe reply.
    size_t check_count = 0;
    size_t round_count = 0;
    /// Into `relay_ids_`, for probe_other_relays().
    size_t next_relay_index = 0;
    std::optional<NodeId> answering_relay_id;
    size_t round_trip_check_count = 0;
  };

  /// Follows each tunnel to a peer, because a path with jitter looks like a series of short cuts.
  struct Backoff {
    /// Added to the grace period of a silent link.
    size_t check_count = 0;
    Instant end_time;
  };

  void extend_backoff(NodeId peer_id);
  [[nodiscard]] bool is_relay(NodeId node_id) const;
  [[nodiscard]] bool allows_tunnel(NodeId peer_id) const;
  void send_probes(NodeId peer_id, size_t round);
  /// Probes through the next linked relays that `probed_ids_` lacks.
  void probe_other_relays(NodeId peer_id, Suspect& suspect);
  void open_tunnel(Route route);
  void accept_tunnel(Route route, StreamId tunnel_id);
  void end_tunnel(StreamId tunnel_id);
  void forward_packet(NodeId source_id, NodeId target_id, const Packet& packet);
  void handle_packet(Route route, const Packet& packet);
  void handle_tunnel_packet(Tunnel& tunnel, const Packet& packet);
  /// `end_id` is the target of a packet to the relay, and the source of a forwarded one.
  bool send_packet(NodeId next_hop_id, bool is_forwarded, NodeId end_id, const Packet& packet);
  void send_packet(Route route, const Packet& packet);

  NodeId node_id_;
  Random& random_;
  StreamHandler& handler_;
  PacketSender send_packet_;
  std::vector<NodeId> relay_ids_;
  std::vector<NodeId> probed_ids_;
  /// Overload can look like a cut, and tunnels would then add to it. The capacity covers one cut
  /// from all peers.
  TokenBucket tunnel_budget_{/*tokens_per_s=*/4, /*capacity=*/64};
  /// Both ends use the same random id.
  std::map<StreamId, Tunnel> tunnels_;
  std::map<NodeId, Suspect> suspects_;
  std::map<NodeId, Backoff> backoffs_;
  uint64_t check_count_ = 0;
  Instant check_time_{};
};

}  // namespace tickarena
