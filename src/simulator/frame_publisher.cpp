#include "simulator/frame_publisher.hpp"

#include <algorithm>
#include <utility>

#include "base/assert.hpp"

namespace tickarena {

pb::FrameDeliveries& RouterOutbox::get_deliveries(NodeId router_id) {
  has_deliveries_ = true;
  return *messages_[router_id].mutable_deliveries();
}

void RouterOutbox::add_ended_subscription(NodeId router_id, ArenaId arena_id,
                                          ReplicaId replica_id) {
  pb::FrameSource& source = *get_deliveries(router_id).add_ended_subscriptions();
  source.set_arena_id(arena_id.value);
  source.set_replica_id(replica_id.value);
}

void RouterOutbox::send_snapshot(NodeId router_id, ArenaId arena_id, ReplicaId replica_id,
                                 ByteView snapshot) {
  pb::FrameMessage message;
  pb::ReplicaSnapshot& entry = *message.mutable_deliveries()->add_snapshots();
  entry.set_arena_id(arena_id.value);
  entry.set_replica_id(replica_id.value);
  entry.set_snapshot(snapshot.data(), snapshot.size());
  network_.send(router_id, Channel::kFrame, message, Lane::kBulk);
}

void RouterOutbox::flush() {
  if (!std::exchange(has_deliveries_, false)) {
    return;
  }
  for (auto& [router_id, message] : messages_) {
    const pb::FrameDeliveries& deliveries = message.deliveries();
    if (!deliveries.frames().empty() || !deliveries.ended_subscriptions().empty()) {
      network_.send(router_id, Channel::kFrame, message);
      // Clearing the deliveries instead of the message keeps the frames' memory.
      message.mutable_deliveries()->Clear();
    }
  }
}

void FramePublisher::subscribe(NodeId router_id, Tick next_tick) {
  unsubscribe(router_id);
  subscriptions_.push_back({router_id, next_tick});
  for (Tick tick = std::max(next_tick, get_oldest_tick()); tick < end_tick_; tick = tick.next()) {
    send_frame(router_id, get_output(tick));
  }
}

void FramePublisher::unsubscribe(NodeId router_id) {
  if (sensors_) {
    set_sensors(router_id, {});
  }
  std::erase_if(subscriptions_,
                [&](const Subscription& entry) { return entry.router_id == router_id; });
}

void FramePublisher::end_subscriptions() {
  for (const Subscription& subscription : std::exchange(subscriptions_, {})) {
    outbox_.add_ended_subscription(subscription.router_id, arena_id_, replica_id_);
  }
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

void FramePublisher::publish_frame(TickOutput& output) {
  if (ring_.empty()) {
    first_published_tick_ = end_tick_ = output.tick;
  }
  TICKARENA_ASSERT_EQ(output.tick, end_tick_);
  end_tick_ = end_tick_.next();
  for (const Subscription& subscription : subscriptions_) {
    if (output.tick >= subscription.first_tick) {
      send_frame(subscription.router_id, output);
    }
  }
  // The ring does not retain readings.
  output.readings = std::vector<SensorOutput>();
  if (ring_.size() < kRingSize) {
    ring_.emplace_back();
  }
  std::swap(ring_[get_index(output.tick)], output);
}

void FramePublisher::send_frame(NodeId router_id, const TickOutput& output) {
  pb::ReplicaFrame& frame = *outbox_.get_deliveries(router_id).add_frames();
  frame.set_arena_id(arena_id_.value);
  frame.set_replica_id(replica_id_.value);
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
