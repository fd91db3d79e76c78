#include "cluster/relay/session_links.hpp"

#include "base/metrics.hpp"
#include "cluster/relay/command_relay.hpp"

namespace tickarena {

Duration compute_clock_offset(const PeerNetwork& network, NodeId node_id, Instant now) {
  // Converting a distant time is imprecise: each step cuts the error a thousandfold. The conversion
  // errs early by about the one-way delay.
  constexpr int kStepCount = 5;
  Duration offset{};
  for (int step = 0; step < kStepCount; ++step) {
    offset += network.convert_peer_time(node_id, now - offset).value_or(now) - now;
  }
  return offset;
}

SessionLinks::SessionLinks(Environment& environment, PeerNetwork& network, ClusterClient& cluster,
                           size_t session_count_max)
    : environment_(environment),
      network_(network),
      cluster_(cluster),
      limiter_(make_connection_limits(session_count_max)) {
  network.add_handler(Channel::kSession, *this);
  cluster.add_observer(*this);
}

size_t SessionLinks::add_relay(Environment& environment, CommandRelay& relay) {
  relays_.push_back({environment, relay});
  return relays_.size() - 1;
}

void SessionLinks::send_requests(Environment& caller, NodeId leader_id,
                                 const pb::SessionRequestBatch& requests) {
  dispatch_task(caller, environment_, [this, leader_id, message = requests.SerializeAsString()] {
    network_.send_bytes(leader_id, Channel::kSession, message);
    // Commands race the tick's deadline, so they go ahead of this iteration's other writes.
    network_.flush();
  });
}

void SessionLinks::dispatch_task(Environment& caller, Environment& target, Task task) {
  if (&caller == &target) {
    task();
  } else {
    target.post(std::move(task));
  }
}

void SessionLinks::on_peer_message(NodeId node_id, Channel /*channel*/, ByteView message) {
  if (!responses_.ParseFromArray(message.data(), static_cast<int>(message.size()))) {
    network_.reset_link(node_id);
    return;
  }
  const auto mark_relays = [&](const auto& responses) {
    for (const auto& response : responses) {
      relays_[response.handle() % relays_.size()].has_responses = true;
    }
  };
  mark_relays(responses_.opened());
  mark_relays(responses_.outcomes());
  mark_relays(responses_.closed());
  const Instant now = environment_.get_time();
  const Duration offset = compute_clock_offset(network_, node_id, now);
  std::shared_ptr<const pb::SessionResponseBatch> copy;
  for (Relay& entry : relays_) {
    if (!std::exchange(entry.has_responses, false)) {
      continue;
    }
    if (&entry.environment == &environment_) {
      entry.relay.handle_responses(node_id, offset, responses_);
      continue;
    }
    if (!copy) {
      copy = std::make_shared<const pb::SessionResponseBatch>(responses_);
    }
    entry.environment.post(
        [=, &relay = entry.relay] { relay.handle_responses(node_id, offset, *copy); });
  }
  if (responses_.has_closed_at_ns()) {
    record_tick_age(environment_.get_metrics().tick_acknowledged,
                    network_.convert_peer_time(node_id, make_instant(responses_.closed_at_ns())),
                    now);
  }
}

void SessionLinks::on_leader_changed(PartitionId partition_id) {
  const std::optional<NodeId> leader_id = cluster_.find_leader(partition_id);
  for (Relay& entry : relays_) {
    dispatch_task(environment_, entry.environment,
                  [=, &relay = entry.relay] { relay.set_leader(partition_id, leader_id); });
  }
}

}  // namespace tickarena
