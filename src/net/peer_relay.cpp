#include "net/peer_relay.hpp"

#include <algorithm>
#include <utility>

#include "base/node_identity.hpp"

namespace tickarena {
namespace {

/// Keeps tunnel ids apart from the stream ids of an Environment.
constexpr uint64_t kTunnelIdFlag = uint64_t{1} << 63;
/// What one kWindowUpdate returns to the sender.
constexpr size_t kWindowUpdateBytes = PeerRelay::kWindowBytes / 4;
/// The link checks for which the direct path may still answer after an indirect probe did. A peer
/// without a link may just have started, so it gets time for a redial and a handshake.
constexpr size_t kSilentLinkGraceCheckCount = 2;
constexpr size_t kNoLinkGraceCheckCount = 10;
/// Added to both, in round trips of the indirect probe. On overloaded nodes, each step of the
/// direct handshake takes as long as that probe.
constexpr size_t kGraceRoundTripCount = 8;
/// A peer without a link is usually down, so it is probed less often.
constexpr size_t kNoLinkChecksPerProbe = 5;
/// So is a silent peer, after this many rounds.
constexpr size_t kFastRoundCount = 4;
constexpr size_t kRelaysPerProbeRound = 2;
/// The rounds in which only the preferred relays are probed.
constexpr size_t kPreferredRoundCount = 2;
/// The back-off starts at the minimum and doubles with each tunnel, until none has opened for
/// kBackoffDuration. With the maximum, a tunnel opens about 0.2 s after the silent link stops being
/// responsive. A router holds its frames in between.
constexpr size_t kBackoffCheckCountMin = 4;
constexpr size_t kBackoffCheckCountMax = 8;
constexpr Duration kBackoffDuration = 60s;

}  // namespace

bool PeerRelay::is_relay(NodeId node_id) const {
  return std::ranges::count(relay_ids_, node_id) != 0;
}

bool PeerRelay::allows_tunnel(NodeId peer_id) const {
  return !is_operator_id(peer_id) && (!is_relay(peer_id) || !is_relay(node_id_));
}

void PeerRelay::check_peers(const std::map<NodeId, Symptom>& symptoms, Instant now) {
  ++check_count_;
  check_time_ = now;
  std::erase_if(backoffs_, [&](const auto& entry) { return now >= entry.second.end_time; });
  std::erase_if(suspects_, [&](const auto& entry) { return !symptoms.contains(entry.first); });
  for (const auto& [peer_id, symptom] : symptoms) {
    if (!allows_tunnel(peer_id)) {
      continue;
    }
    Suspect& suspect = suspects_[peer_id];
    const bool has_link = symptom == Symptom::kSilentLink;
    const size_t checks_per_probe =
        has_link && suspect.round_count < kFastRoundCount ? 1 : kNoLinkChecksPerProbe;
    const auto backoff = backoffs_.find(peer_id);
    const size_t backoff_count = backoff == backoffs_.end() ? 0 : backoff->second.check_count;
    ++suspect.check_count;
    if (!suspect.answering_relay_id) {
      if (suspect.check_count % checks_per_probe == 0) {
        send_probes(peer_id, ++suspect.round_count);
        probe_other_relays(peer_id, suspect);
      }
    } else if (suspect.check_count >=
               (has_link ? kSilentLinkGraceCheckCount + backoff_count : kNoLinkGraceCheckCount) +
                   kGraceRoundTripCount * suspect.round_trip_check_count) {
      if (tunnel_budget_.try_consume(now)) {
        open_tunnel({*suspect.answering_relay_id, peer_id});
      }
      suspect = {};
    }
  }
}

void PeerRelay::send_probes(NodeId peer_id, size_t round) {
  // The offset spreads the tunnels of different pairs over the relays.
  const size_t offset = size_t{node_id_.value} + peer_id.value + round * kRelaysPerProbeRound;
  for (size_t index = 0; index < std::min(kRelaysPerProbeRound, probed_ids_.size()); ++index) {
    if (const NodeId relay_id = probed_ids_[(offset + index) % probed_ids_.size()];
        relay_id != peer_id) {
      send_packet({relay_id, peer_id}, {PacketType::kProbe, {check_count_}});
    }
  }
}

void PeerRelay::probe_other_relays(NodeId peer_id, Suspect& suspect) {
  const auto is_preferred = [this](NodeId node_id) {
    return std::ranges::count(probed_ids_, node_id) != 0;
  };
  // All nodes dial a preferred relay that is down, and need no link to it for their work.
  if (suspect.round_count <= kPreferredRoundCount || is_preferred(peer_id)) {
    return;
  }
  size_t probe_count = 0;
  for (size_t count = 0; count < relay_ids_.size() && probe_count < kRelaysPerProbeRound; ++count) {
    if (const NodeId relay_id = relay_ids_[suspect.next_relay_index++ % relay_ids_.size()];
        relay_id != peer_id && !is_preferred(relay_id) &&
        send_packet(relay_id, /*is_forwarded=*/false, peer_id,
                    {PacketType::kProbe, {check_count_}})) {
      ++probe_count;
    }
  }
}

void PeerRelay::extend_backoff(NodeId peer_id) {
  Backoff& backoff = backoffs_[peer_id];
  backoff = {std::clamp(2 * backoff.check_count, kBackoffCheckCountMin, kBackoffCheckCountMax),
             check_time_ + kBackoffDuration};
}

void PeerRelay::open_tunnel(Route route) {
  extend_backoff(route.peer_id);
  const StreamId tunnel_id{random_.draw() | kTunnelIdFlag};
  tunnels_[tunnel_id] = {.route = route, .is_opening = true};
  send_packet(route, {PacketType::kOpen, tunnel_id});
  handler_.on_stream_opened(tunnel_id);
}

void PeerRelay::accept_tunnel(Route route, StreamId tunnel_id) {
  // If both ends open a tunnel at once, that of the lower node id stays.
  const auto own_tunnel = std::ranges::find_if(tunnels_, [&](const auto& entry) {
    return entry.second.is_opening && entry.second.route.peer_id == route.peer_id;
  });
  if (own_tunnel != tunnels_.end()) {
    if (node_id_ < route.peer_id) {
      send_packet(route, {PacketType::kClose, tunnel_id});
      return;
    }
    end_tunnel(own_tunnel->first);
  } else {
    extend_backoff(route.peer_id);
  }
  suspects_.erase(route.peer_id);
  if (tunnels_.try_emplace(tunnel_id, Tunnel{route}).second) {
    handler_.on_stream_opened(tunnel_id);
  }
}

void PeerRelay::end_tunnel(StreamId tunnel_id) {
  if (tunnels_.erase(tunnel_id) != 0) {
    handler_.on_stream_closed(tunnel_id, CloseReason::kFailed);
  }
}

void PeerRelay::handle_disconnection(NodeId relay_id) {
  for (const auto& [tunnel_id, tunnel] : std::map(tunnels_)) {
    if (tunnel.route.relay_id == relay_id) {
      end_tunnel(tunnel_id);
    }
  }
}

std::optional<NodeId> PeerRelay::find_peer(StreamId tunnel_id) const {
  const auto entry = tunnels_.find(tunnel_id);
  return entry == tunnels_.end() ? std::nullopt : std::optional(entry->second.route.peer_id);
}

size_t PeerRelay::write(StreamId tunnel_id, ByteView data) {
  Tunnel& tunnel = tunnels_.at(tunnel_id);
  data = data.substr(0, tunnel.send_window_bytes);
  if (!data.empty()) {
    tunnel.send_window_bytes -= data.size();
    send_packet(tunnel.route, {PacketType::kData, tunnel_id, data});
  }
  return data.size();
}

void PeerRelay::close(StreamId tunnel_id) {
  if (const auto entry = tunnels_.extract(tunnel_id)) {
    send_packet(entry.mapped().route, {PacketType::kClose, tunnel_id});
  }
}

Result<void> PeerRelay::receive_packet(NodeId sender_id, ByteView bytes) {
  ByteReader reader(bytes);
  const bool is_forwarded = reader.read<uint8_t>() != 0;
  const NodeId end_id{reader.read<uint32_t>()};
  const Packet packet{.type = PacketType{reader.read<uint8_t>()},
                      .tunnel_id = {reader.read<uint64_t>() | kTunnelIdFlag},
                      .data = reader.get_remaining()};
  if (reader.has_failed() || packet.type > PacketType::kClose) {
    return make_error(ErrorCode::kMalformed, "relay packet of size={} is malformed", bytes.size());
  }
  if (!is_forwarded) {
    forward_packet(sender_id, end_id, packet);
  } else if (const auto entry = tunnels_.find(packet.tunnel_id);
             entry != tunnels_.end() && entry->second.route == Route{sender_id, end_id}) {
    handle_tunnel_packet(entry->second, packet);
  } else if (is_relay(sender_id) && end_id != sender_id && allows_tunnel(end_id)) {
    handle_packet({sender_id, end_id}, packet);
  }
  return {};
}

/// A packet is lost only with a direct link, whose end then drops the tunnel. So data has no gaps.
void PeerRelay::forward_packet(NodeId source_id, NodeId target_id, const Packet& packet) {
  if (!send_packet(target_id, /*is_forwarded=*/true, source_id, packet) &&
      packet.type == PacketType::kData) {
    send_packet(source_id, /*is_forwarded=*/true, target_id,
                {PacketType::kClose, packet.tunnel_id});
  }
}

void PeerRelay::handle_packet(Route route, const Packet& packet) {
  if (packet.type == PacketType::kProbe) {
    send_packet(route, {PacketType::kProbeReply, packet.tunnel_id});
  } else if (packet.type == PacketType::kProbeReply) {
    if (const auto entry = suspects_.find(route.peer_id);
        entry != suspects_.end() && !entry->second.answering_relay_id) {
      const uint64_t probe_check_count = packet.tunnel_id.value & ~kTunnelIdFlag;
      // A fast reply can also span one check.
      entry->second = {
          .answering_relay_id = route.relay_id,
          .round_trip_check_count = check_count_ - std::min(check_count_, probe_check_count + 1)};
    }
  } else if (packet.type == PacketType::kOpen) {
    accept_tunnel(route, packet.tunnel_id);
  } else if (packet.type == PacketType::kData) {
    send_packet(route, {PacketType::kClose, packet.tunnel_id});
  }
}

void PeerRelay::handle_tunnel_packet(Tunnel& tunnel, const Packet& packet) {
  if (packet.type == PacketType::kData) {
    for (tunnel.received_bytes += packet.data.size(); tunnel.received_bytes >= kWindowUpdateBytes;
         tunnel.received_bytes -= kWindowUpdateBytes) {
      send_packet(tunnel.route, {PacketType::kWindowUpdate, packet.tunnel_id});
    }
    handler_.on_stream_data(packet.tunnel_id, packet.data);
  } else if (packet.type == PacketType::kWindowUpdate) {
    tunnel.send_window_bytes += kWindowUpdateBytes;
    handler_.on_stream_writable(packet.tunnel_id);
  } else {
    end_tunnel(packet.tunnel_id);
  }
}

bool PeerRelay::send_packet(NodeId next_hop_id, bool is_forwarded, NodeId end_id,
                            const Packet& packet) {
  Bytes header;
  ByteWriter writer(header);
  writer.write(static_cast<uint8_t>(is_forwarded));
  writer.write(end_id.value);
  writer.write(static_cast<uint8_t>(packet.type));
  writer.write(packet.tunnel_id.value);
  return send_packet_(next_hop_id, header, packet.data);
}

void PeerRelay::send_packet(Route route, const Packet& packet) {
  send_packet(route.relay_id, /*is_forwarded=*/false, route.peer_id, packet);
}

}  // namespace tickarena
