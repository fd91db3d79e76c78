#include "roles/simulator/frame_publisher.hpp"

#include <algorithm>
#include <utility>

namespace tickarena {
namespace {

/// The longest time for which a frame waits for those of other tasks.
constexpr Duration kFlushDelayMax = 400us;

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
  ring_.visit_outputs(next_tick, [&](const TickOutput& output) { send_frame(router_id, output); });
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
