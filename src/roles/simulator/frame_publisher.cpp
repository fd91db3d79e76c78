#include "roles/simulator/frame_publisher.hpp"

#include <algorithm>
#include <utility>

#include "base/wire_scalars.hpp"

namespace tickarena {
namespace {

/// The longest time for which a frame waits for those of other tasks.
constexpr Duration kFlushDelayMax = 400us;

/// Retained frames are sent only while less than this waits for a router. Those of all arenas could
/// overflow its link, again after each reconnection.
constexpr size_t kBacklogBytesMax = size_t{16} << 20;

}  // namespace

Bytes& RouterOutbox::get_deliveries(NodeId router_id) {
  has_deliveries_ = true;
  return deliveries_[router_id];
}

void RouterOutbox::add_ended_subscription(NodeId router_id, const ReplicaKey& key) {
  pb::FrameDeliveries deliveries;
  write_replica_key(key, *deliveries.add_ended_subscriptions());
  deliveries.AppendToString(&get_deliveries(router_id));
}

void RouterOutbox::send_snapshot(NodeId router_id, const ReplicaKey& key, ByteView snapshot) {
  pb::FrameMessage message;
  pb::ReplicaSnapshot& entry = *message.mutable_deliveries()->add_snapshots();
  write_replica_key(key, entry);
  entry.set_snapshot(snapshot.data(), snapshot.size());
  network_.send(router_id, Channel::kFrame, message, Lane::kBulk);
}

bool RouterOutbox::reserve_backlog(NodeId router_id, size_t size_bytes) {
  size_t& reserved_bytes = backlog_bytes_[router_id];
  if (network_.get_queued_bytes(router_id, Lane::kLive) + reserved_bytes + size_bytes >
      kBacklogBytesMax) {
    return false;
  }
  reserved_bytes += size_bytes;
  return true;
}

Instant RouterOutbox::poll(Instant now, bool expects_frames) {
  if (!has_deliveries_) {
    return kNever;
  }
  flush_deadline_ = std::min(flush_deadline_, now + kFlushDelayMax);
  if (expects_frames && now < flush_deadline_) {
    return flush_deadline_;
  }
  has_deliveries_ = false;
  flush_deadline_ = kNever;
  backlog_bytes_.clear();
  for (auto& [router_id, deliveries] : deliveries_) {
    if (!deliveries.empty()) {
      message_.clear();
      append_wire_field(message_, pb::FrameMessage::kDeliveriesFieldNumber, deliveries);
      network_.send_bytes(router_id, Channel::kFrame, message_);
      deliveries.clear();
    }
  }
  return kNever;
}

void FramePublisher::subscribe(NodeId router_id, Tick next_tick) {
  unsubscribe(router_id);
  subscriptions_.push_back({router_id, next_tick});
  size_t size_bytes = 0;
  Tick newest_tick = next_tick;
  ring_.visit_outputs(next_tick, [&](const TickOutput& output) {
    size_bytes += output.frame.size();
    newest_tick = output.tick;
  });
  // After a gap, the router gives its viewers a snapshot, which it verifies with the newest frame.
  ring_.visit_outputs(outbox_.reserve_backlog(router_id, size_bytes) ? next_tick : newest_tick,
                      [&](const TickOutput& output) { send_frame(router_id, output); });
}

void FramePublisher::unsubscribe(NodeId router_id) {
  if (sensors_) {
    set_sensors(router_id, {});
  }
  const auto entry = std::ranges::find(subscriptions_, router_id, &Subscription::router_id);
  if (entry != subscriptions_.end()) {
    subscriptions_.erase(entry);
  }
}

void FramePublisher::end_subscriptions() {
  for (const Subscription& subscription : subscriptions_) {
    outbox_.add_ended_subscription(subscription.router_id, key_);
  }
  subscriptions_.clear();
}

void FramePublisher::set_sensors(NodeId router_id, const pb::SensorSet& sensor_set) {
  if (std::ranges::count(subscriptions_, router_id, &Subscription::router_id) == 0) {
    return;
  }
  std::vector<RoverSensor> sensors = sensors_ ? *sensors_ : std::vector<RoverSensor>();
  std::erase_if(sensors, [&](const RoverSensor& sensor) { return sensor.router_id == router_id; });
  for (const pb::Sensor& sensor : sensor_set.sensors()) {
    protocol::SensorSettings settings{sensor.range_max(),
                                      {sensor.ray_angles().begin(), sensor.ray_angles().end()}};
    if (protocol::validate_sensor_settings(settings)) {
      sensors.push_back({router_id, sensor.key(), {sensor.participant_id()}, std::move(settings)});
    }
  }
  sensors_ = sensors.empty() ? nullptr
                             : std::make_shared<const std::vector<RoverSensor>>(std::move(sensors));
}

void FramePublisher::publish_frame(const TickOutput& output) {
  ring_.append_output(output);
  for (const Subscription& subscription : subscriptions_) {
    if (output.tick >= subscription.first_tick) {
      send_frame(subscription.router_id, output);
    }
  }
}

void FramePublisher::send_frame(NodeId router_id, const TickOutput& output) {
  using Frame = pb::ReplicaFrame;
  WireScalars<6> header;
  header.add_varint(Frame::kArenaIdFieldNumber, key_.arena_id.value);
  header.add_varint(Frame::kLogGenerationFieldNumber, key_.generation.value);
  header.add_varint(Frame::kReplicaIdFieldNumber, key_.replica_id.value);
  header.add_fixed64(Frame::kPreviousStateHashFieldNumber, output.previous_state_hash);
  if (output.closed_at) {
    header.add_fixed64(Frame::kClosedAtNsFieldNumber, to_nanoseconds(*output.closed_at));
  }
  header.add_size(Frame::kFrameFieldNumber, output.frame.size());
  Bytes readings;
  for (const SensorOutput& reading : output.readings) {
    if (reading.router_id == router_id) {
      WireScalars<3> fields;
      fields.add_fixed64(pb::ReplicaReading::kKeyFieldNumber, reading.key);
      fields.add_varint(pb::ReplicaReading::kTickFieldNumber, output.tick.value);
      fields.add_size(pb::ReplicaReading::kPayloadFieldNumber, reading.payload.size());
      append_wire_parts(readings, Frame::kReadingsFieldNumber, fields.get_bytes(),
                        ByteView(reading.payload));
    }
  }
  append_wire_parts(outbox_.get_deliveries(router_id), pb::FrameDeliveries::kFramesFieldNumber,
                    header.get_bytes(), output.frame, ByteView(readings));
}

}  // namespace tickarena
