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

RelayedAcknowledgement::RelayedAcknowledgement(const pb::SessionResponseBatch& batch,
                                               const pb::CommandOutcome& outcome)
    : handle(outcome.handle()),
      sequence(outcome.sequence()),
      tick{outcome.tick()},
      index(outcome.index()),
      commit_latency_us(outcome.commit_latency_us()) {
  if (batch.has_closed_at_ns()) {
    tick_deadline = make_instant(batch.closed_at_ns());
  }
}

SessionLinks::SessionLinks(Environment& environment, PeerNetwork& network, ClusterClient& cluster,
                           size_t session_count_max)
    : environment_(environment),
      network_(network),
      cluster_(cluster),
      limiter_(make_connection_limits(session_count_max)),
      batcher_(environment, [&network](NodeId leader_id, ByteView message) {
        network.send_bytes(leader_id, Channel::kSession, message);
        // Commands race the tick's deadline, so they go ahead of this iteration's other writes.
        network.flush();
      }) {
  environment.add_poller(*this);
  network.add_handler(Channel::kSession, *this);
  cluster.add_observer(*this);
}

size_t SessionLinks::add_relay(Environment& environment, CommandRelay& relay) {
  relays_.push_back({environment, relay});
  return relays_.size() - 1;
}

void SessionLinks::use_partitions(std::vector<PartitionId> partition_ids) {
  environment_.post([this, partition_ids = std::move(partition_ids)] {
    for (const PartitionId partition_id : partition_ids) {
      cluster_.use_partition(partition_id);
    }
  });
}

Instant SessionLinks::poll() {
  Instant deadline = batcher_.flush();
  for (size_t index = 0; index < relays_.size(); ++index) {
    if (const Instant hold_deadline = relays_[index].hold_deadline;
        hold_deadline != kNever && environment_.get_time() >= hold_deadline) {
      post_acknowledgements(index);
    }
    deadline = std::min(deadline, relays_[index].hold_deadline);
  }
  return deadline;
}

void SessionLinks::post_acknowledgements(size_t relay_index) {
  Relay& entry = relays_[relay_index];
  if (std::exchange(entry.hold_deadline, kNever) == kNever) {
    return;
  }
  entry.environment.post([&relay = entry.relay, acknowledgements = entry.held_acknowledgements] {
    relay.handle_acknowledgements(acknowledgements);
  });
  entry.held_acknowledgements.clear();
}

void SessionLinks::on_peer_message(NodeId node_id, Channel /*channel*/, ByteView message) {
  if (!responses_.ParseFromArray(message.data(), static_cast<int>(message.size()))) {
    network_.reset_link(node_id);
    return;
  }
  const Instant now = environment_.get_time();
  batcher_.set_clock_offset(node_id, compute_clock_offset(network_, node_id, now));
  const bool has_only_acknowledgements =
      responses_.has_closed_at_ns() && responses_.opened().empty() && responses_.closed().empty() &&
      std::ranges::none_of(responses_.outcomes(), &pb::CommandOutcome::error_code);
  if (has_only_acknowledgements && &relays_.front().environment != &environment_) {
    hold_acknowledgements(now);
  } else {
    dispatch_responses();
  }
  if (responses_.has_closed_at_ns()) {
    record_tick_age(environment_.get_metrics().tick_acknowledged,
                    network_.convert_peer_time(node_id, make_instant(responses_.closed_at_ns())),
                    now);
  }
}

void SessionLinks::hold_acknowledgements(Instant now) {
  for (const pb::CommandOutcome& outcome : responses_.outcomes()) {
    Relay& entry = relays_[outcome.handle() % relays_.size()];
    entry.held_acknowledgements.emplace_back(responses_, outcome);
    entry.hold_deadline = std::min(entry.hold_deadline, now + kHoldDurationMax);
  }
}

void SessionLinks::dispatch_responses() {
  const auto mark_relays = [&](const auto& responses) {
    for (const auto& response : responses) {
      relays_[response.handle() % relays_.size()].has_responses = true;
    }
  };
  mark_relays(responses_.opened());
  mark_relays(responses_.outcomes());
  mark_relays(responses_.closed());
  std::shared_ptr<const pb::SessionResponseBatch> copy;
  for (size_t index = 0; index < relays_.size(); ++index) {
    Relay& entry = relays_[index];
    if (!std::exchange(entry.has_responses, false)) {
      continue;
    }
    if (&entry.environment == &environment_) {
      entry.relay.handle_responses(responses_);
      continue;
    }
    if (!copy) {
      copy = std::make_shared<const pb::SessionResponseBatch>(responses_);
    }
    post_acknowledgements(index);
    entry.environment.post([copy, &relay = entry.relay] { relay.handle_responses(*copy); });
  }
}

void SessionLinks::on_leader_changed(PartitionId partition_id) {
  const std::optional<NodeId> leader_id = cluster_.find_leader(partition_id);
  for (size_t index = 0; index < relays_.size(); ++index) {
    Relay& entry = relays_[index];
    if (&entry.environment == &environment_) {
      entry.relay.set_leader(partition_id, leader_id);
    } else {
      post_acknowledgements(index);
      entry.environment.post(
          [=, &relay = entry.relay] { relay.set_leader(partition_id, leader_id); });
    }
  }
}

}  // namespace tickarena
