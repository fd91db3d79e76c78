#include "roles/router/frame_relay.hpp"

#include <utility>

namespace tickarena {

void FrameRelay::subscribe(NodeId router_id, LogGeneration generation, Tick next_tick,
                           const FrameRing& ring) {
  first_ticks_[router_id] = {generation, next_tick};
  if (generation != key_.generation) {
    return;
  }
  for (Tick tick = std::max(next_tick, ring.get_first_tick()); tick < ring.get_end_tick();
       tick = tick.next()) {
    send_frame(router_id, *ring.get_frame(tick));
  }
}

void FrameRelay::unsubscribe(NodeId router_id) {
  first_ticks_.erase(router_id);
  snapshot_requester_ids_.erase(router_id);
}

void FrameRelay::publish_frame(const VerifiedFrame& frame) {
  for (const auto& [router_id, position] : first_ticks_) {
    if (const auto& [generation, first_tick] = position;
        generation == key_.generation && frame.get_tick() >= first_tick) {
      send_frame(router_id, frame);
    }
  }
}

void FrameRelay::publish_snapshot(const VerifiedSnapshot& snapshot) {
  for (const NodeId router_id : std::exchange(snapshot_requester_ids_, {})) {
    pb::FrameMessage message;
    pb::ReplicaSnapshot& entry = *message.mutable_deliveries()->add_snapshots();
    write_replica_key(key_, entry);
    entry.set_snapshot(snapshot.payload);
    network_.send(router_id, Channel::kFrame, message, Lane::kBulk);
  }
}

void FrameRelay::send_frame(NodeId router_id, const VerifiedFrame& frame) {
  pb::ReplicaFrame& entry = *outbox_.get_deliveries(router_id).add_frames();
  write_replica_key(key_, entry);
  entry.mutable_frame()->assign(frame.get_payload());
  if (const std::optional<uint64_t> hash = frame.get_previous_state_hash()) {
    entry.set_previous_state_hash(*hash);
  }
  if (const std::optional<Instant> closed_at = frame.get_closed_at()) {
    entry.set_closed_at_ns(to_nanoseconds(*closed_at));
  }
}

}  // namespace tickarena
