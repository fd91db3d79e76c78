#pragma once

#include <map>
#include <memory>
#include <vector>

#include "net/peer_network.hpp"
#include "proto/frame.pb.h"
#include "simulator/replica_job.hpp"

namespace tickarena {

/// Collects what goes to each router, so that it leaves in one message per poll.
class RouterOutbox {
 public:
  explicit RouterOutbox(PeerNetwork& network) : network_(network) {}

  /// Returns the next message to `router_id`, for the caller to add to.
  pb::FrameDeliveries& get_deliveries(NodeId router_id);
  void add_ended_subscription(NodeId router_id, ArenaId arena_id, ReplicaId replica_id);
  void send_snapshot(NodeId router_id, ArenaId arena_id, ReplicaId replica_id, ByteView snapshot);
  void remove_router(NodeId router_id) { messages_.erase(router_id); }
  void flush();

 private:
  PeerNetwork& network_;
  std::map<NodeId, pb::FrameMessage> messages_;
  bool has_deliveries_ = false;
};

/// The newest frames of one replica, and the routers that subscribe to them.
class FramePublisher {
 public:
  static constexpr uint64_t kRingSize = 128;

  FramePublisher(RouterOutbox& outbox, ArenaId arena_id, ReplicaId replica_id)
      : outbox_(outbox), arena_id_(arena_id), replica_id_(replica_id) {}

  /// Sends the retained frames from `next_tick` on, and then each published one.
  void subscribe(NodeId router_id, Tick next_tick);
  void unsubscribe(NodeId router_id);
  void end_subscriptions();
  /// Replaces the sensors of the router's subscription, if it has one. Skips invalid settings.
  void set_sensors(NodeId router_id, const pb::SensorSet& sensor_set);
  /// Returns the sensors of all subscriptions, or null. The list never changes, so jobs share it.
  [[nodiscard]] const std::shared_ptr<const std::vector<RoverSensor>>& get_sensors() const {
    return sensors_;
  }

  /// `output` follows the previously published tick. It receives a buffer to reuse in exchange.
  void publish_frame(TickOutput& output);

  /// The retained ticks are those from get_oldest_tick() up to, not including, get_end_tick().
  [[nodiscard]] Tick get_oldest_tick() const { return {end_tick_.value - ring_.size()}; }
  [[nodiscard]] Tick get_end_tick() const { return end_tick_; }
  [[nodiscard]] bool has_frames() const { return !ring_.empty(); }
  /// `tick` must be retained.
  [[nodiscard]] const TickOutput& get_output(Tick tick) const { return ring_[get_index(tick)]; }

 private:
  struct Subscription {
    NodeId router_id;
    Tick first_tick;
  };

  [[nodiscard]] size_t get_index(Tick tick) const {
    return (tick.value - first_published_tick_.value) % kRingSize;
  }
  void send_frame(NodeId router_id, const TickOutput& output);

  RouterOutbox& outbox_;
  ArenaId arena_id_;
  ReplicaId replica_id_;
  std::vector<Subscription> subscriptions_;
  std::shared_ptr<const std::vector<RoverSensor>> sensors_;
  std::vector<TickOutput> ring_;
  Tick first_published_tick_;
  Tick end_tick_;
};

}  // namespace tickarena
