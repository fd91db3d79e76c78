#include "roles/simulator/frame_publisher.hpp"

#include <algorithm>
#include <utility>

namespace tickarena {
namespace {

/// The longest time for which a frame waits for those of other tasks.
constexpr Duration kFlushDelayMax = 400us;

/// Retained frames are sent only while less than this waits for a router. Those of all arenas could
/// overflow its link, again after each reconnection.
constexpr size_t kBacklogBytesMax = size_t{16} << 20;

}  // namespace

pb::FrameDeliveries& RouterOutbox::get_deliveries(NodeId router_id) {
  has_deliveries_ = true;
  return *messages_[router_id].mutable_deliveries();
}

void RouterOutbox::add_ended_subscription(NodeId router_id, const ReplicaKey& key) {
  write_replica_key(key, *get_deliveries(router_id).add_ended_subscriptions());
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
  for (auto& [router_id, message] : messages_) {
    const pb::FrameDeliveries& deliveries = message.deliveries();
    if (!deliveries.frames().empty() || !deliveries.ended_subscriptions().empty()) {
      network_.send(router_id, Channel::kFrame, message);
      // Clearing the deliveries instead of the message keeps the frames' memory.
      message.mutable_deliveries()->Clear();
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
  pb::ReplicaFrame& frame = *outbox_.get_deliveries(router_id).add_frames();
  write_replica_key(key_, frame);
  frame.mutable_frame()->assign(output.frame);
  frame.set_previous_state_hash(output.previous_state_hash);
  if (output.closed_at) {
    frame.set_closed_at_ns(to_nanoseconds(*output.closed_at));
  }
  for (const SensorOutput& reading : output.readings) {
    if (reading.router_id == router_id) {
      pb::ReplicaReading& entry = *frame.add_readings();
      entry.set_key(reading.key);
      entry.set_tick(output.tick.value);
      entry.set_payload(reading.payload);
    }
  }
}

}  // namespace tickarena
