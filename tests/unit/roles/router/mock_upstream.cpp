#include "mock_upstream.hpp"

#include "base/assert.hpp"
#include "client/protocol/sensor_messages.hpp"

namespace tickarena {
namespace {

constexpr uint64_t kReplicaRingSize = 128;

template <typename Message>
Message parse_message(ByteView bytes) {
  Message message;
  TICKARENA_ASSERT(message.ParseFromArray(bytes.data(), static_cast<int>(bytes.size())));
  return message;
}

}  // namespace

NodeLinks::NodeLinks(Environment& node_environment, const pb::NodeDescription& description)
    : environment(node_environment),
      network(environment, NodeId{description.node_id()}, "test"),
      cluster(environment, network, description, {{NodeId{1}, "simulated-1:1"}}) {
  TICKARENA_ASSERT(network.listen(description.peer_address()).has_value());
}

MockSequencer::MockSequencer(NodeLinks& node_links, const pb::WatchedArena& status,
                             const ReferenceStream& stream)
    : links(node_links), status_(status), stream_(stream) {
  links.network.add_handler(Channel::kWatch, *this);
}

void MockSequencer::publish_status() {
  pb::WatchUpdate update;
  pb::WatchedArena& status = *update.add_arenas() = status_;
  if (!status.has_committed_tick()) {
    status.set_committed_tick(stream_.get_newest_tick().value);
  }
  pb::ArenaRevocations& revocations = *update.add_revocations();
  revocations.set_arena_id(status_.arena_id());
  revocations.mutable_removed_subjects()->Add(removed_subjects.begin(), removed_subjects.end());
  for (uint64_t link_id = 1; link_id <= link_count; ++link_id) {
    revocations.add_valid_link_ids(link_id);
    revocations.add_valid_link_nonces(link_id);
  }
  for (const NodeId node_id : watcher_ids) {
    revocations.set_watched_at_ns(watch_times_ns_[node_id]);
    links.network.send(node_id, Channel::kWatch, update);
  }
  links.network.flush();
}

void MockSequencer::on_peer_message(NodeId node_id, Channel /*channel*/, ByteView message) {
  const auto request = parse_message<pb::WatchRequest>(message);
  for (const pb::ParticipantLookup& lookup : request.participant_lookups()) {
    if (participant_ids.contains(lookup.subject())) {
      pb::WatchUpdate update;
      pb::ParticipantLookup& answer = *update.add_participants() = lookup;
      answer.set_log_generation(status_.log_generation());
      answer.set_participant_id(participant_ids[lookup.subject()]);
      links.network.send(node_id, Channel::kWatch, update);
    }
  }
  for (const pb::RouterBacklog& backlog : request.backlogs()) {
    backlog_ticks.push_back(backlog.released_tick());
  }
  if (!request.unwatched_arena_ids().empty()) {
    watcher_ids.erase(node_id);
  }
  if (!request.watched_arena_ids().empty()) {
    watcher_ids.insert(node_id);
    watch_times_ns_[node_id] = request.watched_at_ns();
    publish_status();
  }
}

MockSimulator::MockSimulator(NodeLinks& links, const Simulation& simulation,
                             const ReferenceStream& stream)
    : links_(links), simulation_(simulation), stream_(stream) {
  links.network.add_handler(Channel::kFrame, *this);
}

void MockSimulator::publish_frames() {
  const Duration clock_offset = links_.environment.get_time() - simulation_.get_time();
  const uint64_t end_tick = stream_.frames.size() - delay_tick_count;
  for (auto& [node_id, next_tick] : subscriptions) {
    pb::FrameMessage message;
    next_tick.value = std::max(next_tick.value, end_tick - std::min(end_tick, kReplicaRingSize));
    for (; next_tick.value < end_tick; next_tick = next_tick.next()) {
      pb::ReplicaFrame& frame = *message.mutable_deliveries()->add_frames();
      frame.set_arena_id(kArenaId.value);
      frame.set_replica_id(replica_id.value);
      frame.set_log_generation(log_generation);
      frame.set_frame(stream_.frames[next_tick.value] + divergence);
      frame.set_closed_at_ns(to_nanoseconds(stream_.closing_times[next_tick.value] + clock_offset));
      if (next_tick.value > 1) {
        frame.set_previous_state_hash(
            view::parse_frame_header(stream_.frames[next_tick.value - 1]).value().state_hash);
      }
      add_readings(node_id, next_tick, frame);
    }
    links_.network.send(node_id, Channel::kFrame, message);
  }
  links_.network.flush();
}

void MockSimulator::add_readings(NodeId node_id, Tick tick, pb::ReplicaFrame& frame) const {
  if (!sensor_sets.contains(node_id)) {
    return;
  }
  for (const pb::Sensor& sensor : sensor_sets.at(node_id).sensors()) {
    pb::ReplicaReading& reading = *frame.add_readings();
    reading.set_key(sensor.key());
    reading.set_tick(tick.value);
    reading.set_payload(protocol::encode_rover_state(
        {.tick = tick, .rover_id = {sensor.participant_id()}, .x = reading_error}));
  }
}

void MockSimulator::on_peer_message(NodeId node_id, Channel /*channel*/, ByteView message) {
  const pb::FrameRequests requests = parse_message<pb::FrameMessage>(message).requests();
  pb::FrameMessage reply;
  for (const pb::FrameSource& source : requests.unsubscribes()) {
    if (source.replica_id() == replica_id.value) {
      subscriptions.erase(node_id);
    }
  }
  for (const pb::FrameSubscribe& subscribe : requests.subscribes()) {
    if (subscribe.replica_id() == replica_id.value) {
      subscriptions[node_id] = Tick{subscribe.next_tick()};
      sensor_sets.erase(node_id);
    } else {
      pb::FrameSource& source = *reply.mutable_deliveries()->add_ended_subscriptions();
      source.set_arena_id(subscribe.arena_id());
      source.set_replica_id(subscribe.replica_id());
    }
  }
  for (const pb::SensorSet& sensor_set : requests.sensor_sets()) {
    if (sensor_set.source().replica_id() == replica_id.value) {
      sensor_sets[node_id] = sensor_set;
    }
  }
  for (const pb::FrameSource& source : requests.snapshot_requests()) {
    view::View view = stream_.view;
    if (has_corrupt_snapshots) {
      view.inject_corruption(0);
    }
    pb::ReplicaSnapshot& snapshot = *reply.mutable_deliveries()->add_snapshots();
    snapshot.set_arena_id(source.arena_id());
    snapshot.set_replica_id(source.replica_id());
    snapshot.set_log_generation(log_generation);
    snapshot.set_snapshot(view.save_snapshot());
    ++snapshot_count;
  }
  links_.network.send(node_id, Channel::kFrame, reply);
  publish_frames();
}

void MockSimulator::on_peer_disconnected(NodeId node_id, CloseReason /*reason*/) {
  subscriptions.erase(node_id);
}

}  // namespace tickarena
