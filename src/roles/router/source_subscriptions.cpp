#include "roles/router/source_subscriptions.hpp"

#include <algorithm>

#include "base/coverage.hpp"

namespace tickarena {

void SourceSubscriptions::start_generation(LogGeneration generation) {
  set_replicas({});
  generation_ = generation;
}

void SourceSubscriptions::set_replicas(const std::vector<CountedReplica>& replicas) {
  Subscriptions kept;
  for (const CountedReplica& replica : replicas) {
    kept.push_back({.replica_id = replica.id, .node_id = replica.node_id});
    if (Subscription* old = find_subscription(replica.node_id, replica.id)) {
      kept.back() = *old;
      old->is_requested = false;
    }
  }
  for (const Subscription& dropped : subscriptions_) {
    if (dropped.is_requested) {
      // A peer processes unsubscribes first, so the subscribe must be in an earlier message.
      if (!outbox_.get_frame_requests(dropped.node_id).subscribes().empty()) {
        outbox_.flush(network_);
      }
      describe_source(dropped, *outbox_.get_frame_requests(dropped.node_id).add_unsubscribes());
    }
  }
  subscriptions_ = std::move(kept);
}

bool SourceSubscriptions::record_frame(NodeId node_id, ReplicaId replica_id) {
  Subscription* subscription = find_subscription(node_id, replica_id);
  if (subscription != nullptr) {
    subscription->is_delivering = true;
    subscription->last_frame_index = ++frame_count_;
  }
  return subscription != nullptr;
}

void SourceSubscriptions::record_ended_subscription(NodeId node_id, ReplicaId replica_id,
                                                    Instant now) {
  if (Subscription* subscription = find_subscription(node_id, replica_id)) {
    record_coverage("router.subscription_ended");
    subscription->is_requested = subscription->is_delivering = false;
    subscription->retry_at = now + subscription->retry_delay;
    subscription->retry_delay = std::min(2 * subscription->retry_delay, kRetryDelayMax);
  }
}

void SourceSubscriptions::record_disconnection(NodeId node_id) {
  for (Subscription& subscription : subscriptions_) {
    if (subscription.node_id == node_id) {
      subscription = {.replica_id = subscription.replica_id, .node_id = node_id};
    }
  }
}

void SourceSubscriptions::subscribe(Tick next_tick, Instant now) {
  for (Subscription& subscription : subscriptions_) {
    if (!subscription.is_requested && now >= subscription.retry_at &&
        network_.is_connected(subscription.node_id)) {
      pb::FrameSubscribe& request =
          *outbox_.get_frame_requests(subscription.node_id).add_subscribes();
      write_replica_key({arena_id_, generation_, subscription.replica_id}, request);
      request.set_next_tick(next_tick.value);
      subscription.is_requested = true;
      subscription.sensor_version = 0;
    }
  }
}

void SourceSubscriptions::send_sensors(const SensorFeed& sensors) {
  for (Subscription& subscription : subscriptions_) {
    if (subscription.is_requested && subscription.sensor_version != sensors.get_version()) {
      subscription.sensor_version = sensors.get_version();
      pb::SensorSet& request = *outbox_.get_frame_requests(subscription.node_id).add_sensor_sets();
      describe_source(subscription, *request.mutable_source());
      sensors.append_sensors(request);
    }
  }
}

bool SourceSubscriptions::request_snapshot() {
  // The first round skips a source that has been silent for three ticks of two others.
  constexpr uint32_t kSilentFrameCount = 6;
  for (size_t attempt = 0; attempt < 2 * subscriptions_.size(); ++attempt) {
    const Subscription& subscription = subscriptions_[snapshot_turn_++ % subscriptions_.size()];
    if (subscription.is_delivering &&
        (attempt >= subscriptions_.size() ||
         frame_count_ - subscription.last_frame_index < kSilentFrameCount)) {
      describe_source(subscription,
                      *outbox_.get_frame_requests(subscription.node_id).add_snapshot_requests());
      return true;
    }
  }
  return false;
}

SourceSubscriptions::Subscription* SourceSubscriptions::find_subscription(NodeId node_id,
                                                                          ReplicaId replica_id) {
  const auto found = std::ranges::find_if(subscriptions_, [&](const Subscription& subscription) {
    return subscription.replica_id == replica_id && subscription.node_id == node_id;
  });
  return found == subscriptions_.end() ? nullptr : &*found;
}

void SourceSubscriptions::describe_source(const Subscription& subscription,
                                          pb::FrameSource& source) const {
  write_replica_key({arena_id_, generation_, subscription.replica_id}, source);
}

}  // namespace tickarena
