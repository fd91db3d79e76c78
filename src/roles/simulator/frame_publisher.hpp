#pragma once

#include <boost/container/flat_map.hpp>
#include <boost/container/small_vector.hpp>
#include <map>
#include <memory>
#include <vector>

#include "cluster/replica_key.hpp"
#include "net/peer_network.hpp"
#include "proto/frame.pb.h"
#include "roles/simulator/output_ring.hpp"

namespace tickarena {

/// Collects what goes to each router, so that it leaves in few messages.
class RouterOutbox {
 public:
  explicit RouterOutbox(PeerNetwork& network) : network_(network) {}

  /// Returns the encoding of the next pb::FrameDeliveries to `router_id`, for the caller to extend.
  Bytes& get_deliveries(NodeId router_id);
  void add_ended_subscription(NodeId router_id, const ReplicaKey& key);
  void send_snapshot(NodeId router_id, const ReplicaKey& key, ByteView snapshot);
  /// Returns false if the link to `router_id` has no room for `size_bytes` of retained frames.
  [[nodiscard]] bool reserve_backlog(NodeId router_id, size_t size_bytes);
  void remove_router(NodeId router_id) { deliveries_.erase(router_id); }
  /// Sends what has been collected. If `expects_frames`, it waits a little for those instead,
  /// because a write costs both ends as much as dozens of frames. Returns the next deadline.
  Instant poll(Instant now, bool expects_frames);

 private:
  PeerNetwork& network_;
  boost::container::flat_map<NodeId, Bytes> deliveries_;
  /// A member, so that its memory is reused.
  Bytes message_;
  /// Reserved since the last flush.
  std::map<NodeId, size_t> backlog_bytes_;
  bool has_deliveries_ = false;
  Instant flush_deadline_ = kNever;
};

/// The newest frames of one replica, and the routers that subscribe to them.
class FramePublisher {
 public:
  FramePublisher(RouterOutbox& outbox, const ReplicaKey& key) : outbox_(outbox), key_(key) {}

  /// Sends the retained frames from `next_tick` on, or only the newest if the link has no room, and
  /// then each published one.
  void subscribe(NodeId router_id, Tick next_tick);
  void unsubscribe(NodeId router_id);
  void end_subscriptions();
  /// Replaces the sensors of the router's subscription, if it has one. Skips invalid settings.
  void set_sensors(NodeId router_id, const pb::SensorSet& sensor_set);
  /// Returns the sensors of all subscriptions, or null. The list never changes, so jobs share it.
  [[nodiscard]] const std::shared_ptr<const std::vector<RoverSensor>>& get_sensors() const {
    return sensors_;
  }

  /// `output` follows the previously published tick.
  void publish_frame(const TickOutput& output);
  [[nodiscard]] const OutputRing& get_ring() const { return ring_; }

 private:
  struct Subscription {
    NodeId router_id;
    Tick first_tick;
  };

  void send_frame(NodeId router_id, const TickOutput& output);

  RouterOutbox& outbox_;
  ReplicaKey key_;
  boost::container::small_vector<Subscription, 2> subscriptions_;
  std::shared_ptr<const std::vector<RoverSensor>> sensors_;
  OutputRing ring_;
};

}  // namespace tickarena
