#include "fake_peers.hpp"

#include <gtest/gtest.h>

#include "base/hash.hpp"

namespace tickarena {
namespace {

/// Small, so that a rebuild needs several pages.
constexpr uint64_t kPageTickCountMax = 100;

void set_source(pb::FrameSource& source, ArenaId arena_id, ReplicaId replica_id) {
  source.set_arena_id(arena_id.value);
  source.set_replica_id(replica_id.value);
}

}  // namespace

FakeLeader::FakeLeader(PeerNetwork& network, Term term, ArenaLogs& logs)
    : network_(network), term_(term), logs_(logs) {
  network.add_handler(Channel::kReplica, *this);
}

void FakeLeader::send_assignments(const std::vector<pb::ReplicaFence>& fences) {
  pb::LeaderMessage message;
  pb::AssignmentUpdate& update = *message.mutable_assignment_update();
  update.set_partition_id(kTestPartitionId.value);
  update.set_term(term_.value);
  update.set_is_complete(true);
  update.mutable_fences()->Add(fences.begin(), fences.end());
  for (const auto& [arena_id, log] : logs_) {
    pb::ReplicaAssignment& assignment = *update.add_assignments();
    assignment.set_arena_id(arena_id.value);
    assignment.set_replica_id(log.replica_id.value);
    assignment.set_committed_tick(log.arena.get_tick().value);
    assignment.set_verified_tick(log.verified_tick.value);
    assignment.set_is_suspect(log.is_suspect);
  }
  network_.send(kSimulatorNodeId, Channel::kReplica, message);
}

void FakeLeader::push_ticks(Instant closed_at, bool requests_checkpoint) {
  pb::LeaderMessage message;
  message.mutable_tick_batch()->set_closed_at_ns(to_nanoseconds(closed_at));
  for (const auto& [arena_id, log] : logs_) {
    pb::CommittedTick& tick = *message.mutable_tick_batch()->add_ticks();
    tick.set_arena_id(arena_id.value);
    tick.set_tick(log.arena.get_tick().value);
    *tick.mutable_commands() = log.arena.get_record(log.arena.get_tick()).logged_tick.commands();
    tick.set_requests_checkpoint(requests_checkpoint);
  }
  network_.send(kSimulatorNodeId, Channel::kReplica, message);
}

void FakeLeader::on_peer_message(NodeId /*node_id*/, Channel /*channel*/, ByteView bytes) {
  pb::SimulatorMessage message;
  ASSERT_TRUE(message.ParseFromString(Bytes(bytes)));
  if (message.has_load()) {
    load = message.load();
  }
  for (const pb::HashReport& report : message.hash_reports().reports()) {
    handle_report(report);
  }
  if (message.has_fetch_request() && queues_fetches) {
    queued_fetches_.push_back(message.fetch_request());
  } else if (message.has_fetch_request()) {
    answer_fetch(message.fetch_request());
  } else if (message.has_checkpoint_digest()) {
    const pb::CheckpointDigest& digest = message.checkpoint_digest();
    digests_[{digest.arena_id()}] = digest.digest();
    pb::LeaderMessage request;
    request.mutable_upload_request()->set_arena_id(digest.arena_id());
    request.mutable_upload_request()->set_tick(digest.tick());
    network_.send(kSimulatorNodeId, Channel::kReplica, request);
  } else if (message.has_checkpoint_upload()) {
    const pb::CheckpointUpload& upload = message.checkpoint_upload();
    pb::BaseState& checkpoint = logs_.at({upload.arena_id()}).checkpoints[{upload.tick()}];
    checkpoint.set_tick(upload.tick());
    checkpoint.set_data(upload.data());
    checkpoint.set_digest(digests_.at({upload.arena_id()}));
  } else if (message.has_isolated_run_notice()) {
    isolated_run_notices.push_back(message.isolated_run_notice());
  } else if (message.has_divergence_report()) {
    divergence_reports.push_back(message.divergence_report());
  }
}

void FakeLeader::handle_report(const pb::HashReport& report) {
  const ArenaId arena_id{report.arena_id()};
  const auto entry = logs_.find(arena_id);
  if (entry == logs_.end() || entry->second.replica_id.value != report.replica_id()) {
    return;
  }
  ArenaLog& log = entry->second;
  for (int index = 0; index < report.state_hashes_size(); ++index) {
    const Tick tick{report.first_tick() + index};
    reported_ticks[arena_id].push_back(tick);
    const RecordedArena::Record& record = log.arena.get_record(tick);
    if (report.state_hashes(index) != record.state_hash ||
        report.frame_hashes(index) != hash_bytes(record.frame)) {
      differing_ticks.emplace(arena_id, tick);
    } else if (tick == log.verified_tick.next() && !withholds_verification) {
      log.verified_tick = tick;
    }
  }
  is_reported_idle = report.is_idle();
}

void FakeLeader::answer_queued_fetch() {
  if (!queued_fetches_.empty()) {
    answer_fetch(queued_fetches_.front());
    queued_fetches_.pop_front();
  }
}

void FakeLeader::answer_fetch(const pb::FetchRequest& request) {
  pb::LeaderMessage message;
  pb::FetchResponse& response = *message.mutable_fetch_response();
  response.set_request_id(request.request_id());
  const ArenaLog& log = logs_.at({request.arena_id()});
  if (refuses_fetches) {
    response.set_error("unavailable");
  } else if (request.has_base_state()) {
    const auto later_checkpoint = log.checkpoints.upper_bound({request.base_state().last_tick()});
    if (later_checkpoint == log.checkpoints.begin()) {
      response.mutable_base_state()->set_data(log.arena.get_scene());
    } else {
      *response.mutable_base_state() = std::prev(later_checkpoint)->second;
    }
    served_base_ticks.push_back({response.base_state().tick()});
  } else {
    const pb::TickRangeRequest& range = request.tick_range();
    const Tick last_tick{std::min(range.last_tick(), range.first_tick() + kPageTickCountMax - 1)};
    *response.mutable_page() =
        log.arena.make_page({range.first_tick()}, last_tick, log.verified_tick);
    if (falsified_hash_tick && *falsified_hash_tick <= last_tick &&
        falsified_hash_tick->value >= range.first_tick()) {
      response.mutable_page()->set_state_hashes(
          static_cast<int>(falsified_hash_tick->value - range.first_tick()), 0);
    }
  }
  network_.send(kSimulatorNodeId, Channel::kReplica, message,
                request.tick_range().is_urgent() ? Lane::kLive : Lane::kBulk);
}

FakeRouter::FakeRouter(PeerNetwork& network) : network_(network) {
  network.add_handler(Channel::kFrame, *this);
}

void FakeRouter::subscribe(ArenaId arena_id, ReplicaId replica_id, Tick next_tick) {
  pb::FrameMessage message;
  pb::FrameSubscribe& request = *message.mutable_requests()->add_subscribes();
  request.set_arena_id(arena_id.value);
  request.set_replica_id(replica_id.value);
  request.set_next_tick(next_tick.value);
  network_.send(kSimulatorNodeId, Channel::kFrame, message);
}

void FakeRouter::unsubscribe(ArenaId arena_id, ReplicaId replica_id) {
  pb::FrameMessage message;
  set_source(*message.mutable_requests()->add_unsubscribes(), arena_id, replica_id);
  network_.send(kSimulatorNodeId, Channel::kFrame, message);
}

void FakeRouter::request_snapshot(ArenaId arena_id, ReplicaId replica_id) {
  pb::FrameMessage message;
  set_source(*message.mutable_requests()->add_snapshot_requests(), arena_id, replica_id);
  network_.send(kSimulatorNodeId, Channel::kFrame, message);
}

void FakeRouter::set_sensor(ArenaId arena_id, ReplicaId replica_id, ParticipantId participant_id,
                            int32_t range_max) {
  pb::FrameMessage message;
  pb::SensorSet& sensor_set = *message.mutable_requests()->add_sensor_sets();
  set_source(*sensor_set.mutable_source(), arena_id, replica_id);
  pb::Sensor& sensor = *sensor_set.add_sensors();
  sensor.set_key(participant_id.value);
  sensor.set_participant_id(participant_id.value);
  sensor.set_range_max(range_max);
  sensor.add_ray_angles(0);
  network_.send(kSimulatorNodeId, Channel::kFrame, message);
}

void FakeRouter::on_peer_message(NodeId /*node_id*/, Channel /*channel*/, ByteView bytes) {
  pb::FrameMessage message;
  ASSERT_TRUE(message.ParseFromString(Bytes(bytes)));
  received.MergeFrom(message.deliveries());
}

}  // namespace tickarena
