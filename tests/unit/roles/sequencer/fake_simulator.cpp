#include "fake_simulator.hpp"

#include <gtest/gtest.h>

#include <algorithm>
#include <utility>

#include "base/compression.hpp"
#include "base/hash.hpp"
#include "cluster/simulator_load.hpp"

namespace tickarena {

uint64_t step_fake_world(uint64_t state,
                         const google::protobuf::RepeatedPtrField<pb::LoggedCommand>& commands) {
  for (const pb::LoggedCommand& command : commands) {
    state = hash_bytes(command.data(), state + command.participant_id());
  }
  return hash_bytes("step", state);
}

FakeSimulator::FakeSimulator(PeerNetwork& network) : network_(network) {
  network.add_handler(Channel::kReplica, *this);
}

void FakeSimulator::on_peer_message(NodeId node_id, Channel /*channel*/, ByteView message) {
  pb::LeaderMessage parsed;
  ASSERT_TRUE(parsed.ParseFromString(Bytes(message)));
  if (has_crashed) {
    return;
  }
  if (parsed.has_assignment_update()) {
    handle_assignments(node_id, parsed.assignment_update());
  } else if (parsed.has_fetch_response()) {
    handle_response(parsed.fetch_response());
  } else if (parsed.has_upload_request()) {
    upload_checkpoint(parsed.upload_request());
  }
  for (const pb::CommittedTick& tick : parsed.tick_batch().ticks()) {
    handle_tick(tick);
  }
}

void FakeSimulator::handle_assignments(NodeId node_id, const pb::AssignmentUpdate& update) {
  fences.insert(fences.end(), update.fences().begin(), update.fences().end());
  std::erase_if(replicas, [&](const auto& entry) {
    const uint64_t arena_id = entry.first.value;
    return update.is_complete() ? get_partition_id(entry.first).value == update.partition_id() &&
                                      std::ranges::count(update.assignments(), arena_id,
                                                         &pb::ReplicaAssignment::arena_id) == 0
                                : std::ranges::count(update.released_arena_ids(), arena_id) != 0;
  });
  for (const pb::ReplicaAssignment& assignment : update.assignments()) {
    Replica& replica = replicas[{assignment.arena_id()}];
    if (replica.replica_id != assignment.replica_id()) {
      replica = {.replica_id = assignment.replica_id()};
      replica.corruption = is_faulty ? network_.get_node_id().value * 1000 + replica.replica_id : 0;
    }
    replica.leader_id = node_id;
    replica.committed_tick = assignment.committed_tick();
    replica.reported_tick = replica.verified_tick = assignment.verified_tick();
    replica.is_suspect = assignment.is_suspect();
    replica.request_id = 0;
    advance_replica({assignment.arena_id()}, replica);
  }
}

void FakeSimulator::add_load(pb::NodeReport& report) {
  pb::NodeLoad& load = *report.mutable_load();
  for (const auto& [arena_id, replica] : replicas) {
    add_replica_load(load, get_tick_cost(arena_id));
  }
  load.set_core_count(1);
  load.set_busy_core_count(load.replica_core_count());
  if (add_memory_load) {
    add_memory_load(load);
  }
  if (direct_load) {
    pb::SimulatorMessage message;
    *message.mutable_load() = *direct_load;
    *message.mutable_load()->mutable_node_load() = load;
    for (const auto& [arena_id, replica] : replicas) {
      network_.send(replica.leader_id, Channel::kReplica, message);
    }
  }
}

void FakeSimulator::handle_tick(const pb::CommittedTick& tick) {
  const auto position = replicas.find({tick.arena_id()});
  if (position == replicas.end()) {
    return;
  }
  auto& [arena_id, replica] = *position;
  EXPECT_LE(tick.tick(), replica.committed_tick + 1) << "the leader skipped a tick";
  replica.committed_tick = std::max(replica.committed_tick, tick.tick());
  const bool is_next = replica.base_tick && tick.tick() == replica.get_tick() + 1;
  if (is_next) {
    apply_tick(arena_id, replica, tick.commands());
  }
  if (!delays_checkpoint_hashes || !tick.requests_checkpoint()) {
    advance_replica(arena_id, replica);
  }
  if (is_next && tick.requests_checkpoint() && !has_crashed) {
    pb::SimulatorMessage message;
    pb::CheckpointDigest& digest = *message.mutable_checkpoint_digest();
    digest.set_arena_id(arena_id.value);
    digest.set_replica_id(replica.replica_id);
    digest.set_tick(tick.tick());
    digest.set_digest(hash_bytes(std::to_string(replica.states.back()), has_wrong_digests ? 1 : 0));
    network_.send(replica.leader_id, Channel::kReplica, message);
  }
}

void FakeSimulator::handle_response(const pb::FetchResponse& response) {
  for (auto& [arena_id, replica] : replicas) {
    if (replica.request_id != response.request_id()) {
      continue;
    }
    replica.request_id = 0;
    if (fails_scenes) {
      pb::SimulatorMessage message;
      message.mutable_divergence_report()->set_arena_id(arena_id.value);
      message.mutable_divergence_report()->set_replica_id(replica.replica_id);
      message.mutable_divergence_report()->set_description("bodies[32]");
      network_.send(replica.leader_id, Channel::kReplica, message);
      return;
    }
    if (response.has_base_state()) {
      const pb::BaseState& base = response.base_state();
      replica.base_tick = base.tick();
      replica.reported_tick = replica.verified_tick = std::max(replica.verified_tick, base.tick());
      replica.states = {base.tick() == 0 ? hash_bytes(base.data())
                                         : std::stoull(decompress_blob(base.data()).value())};
    }
    const pb::HistoryPage& page = response.page();
    for (uint64_t tick = page.first_tick(); tick < page.first_tick() + page.tick_count(); ++tick) {
      if (tick == replica.get_tick() + 1) {
        const auto logged = std::ranges::find(page.ticks(), tick, &pb::LoggedTick::tick);
        apply_tick(arena_id, replica,
                   (logged == page.ticks().end() ? pb::LoggedTick() : *logged).commands());
        if (const auto index = static_cast<int>(tick - page.first_tick());
            index < page.state_hashes_size() && page.state_hashes(index) != replica.states.back()) {
          pb::SimulatorMessage message;
          message.mutable_divergence_report()->set_arena_id(arena_id.value);
          message.mutable_divergence_report()->set_replica_id(replica.replica_id);
          message.mutable_divergence_report()->set_tick(tick);
          network_.send(replica.leader_id, Channel::kReplica, message);
          return;
        }
      }
    }
    advance_replica(arena_id, replica);
  }
}

void FakeSimulator::upload_checkpoint(const pb::CheckpointUploadRequest& request) {
  const auto position = replicas.find({request.arena_id()});
  if (position == replicas.end()) {
    return;
  }
  const Replica& replica = position->second;
  pb::SimulatorMessage message;
  pb::CheckpointUpload& upload = *message.mutable_checkpoint_upload();
  upload.set_arena_id(request.arena_id());
  upload.set_replica_id(replica.replica_id);
  upload.set_tick(request.tick());
  upload.set_data(compress_blob(std::to_string(
      replica.states.at(request.tick() - *replica.base_tick) + (has_wrong_uploads ? 1 : 0))));
  network_.send(replica.leader_id, Channel::kReplica, message, Lane::kBulk);
}

void FakeSimulator::apply_tick(
    ArenaId arena_id, Replica& replica,
    const google::protobuf::RepeatedPtrField<pb::LoggedCommand>& commands) {
  if (!fatal_payload.empty() && !has_crashed &&
      std::ranges::count(commands, fatal_payload, &pb::LoggedCommand::data) != 0) {
    has_crashed = true;
    if (replica.is_suspect) {
      pb::SimulatorMessage message;
      message.mutable_isolated_run_notice()->set_arena_id(arena_id.value);
      message.mutable_isolated_run_notice()->set_replica_id(replica.replica_id);
      network_.send(replica.leader_id, Channel::kReplica, message);
      network_.flush();
    }
  }
  const bool is_live = replica.get_tick() >= replica.verified_tick;
  replica.states.push_back(step_fake_world(replica.states.back(), commands) ^
                           (is_live ? std::exchange(replica.corruption, 0) : 0));
}

void FakeSimulator::advance_replica(ArenaId arena_id, Replica& replica) {
  if (has_crashed) {
    return;
  }
  pb::SimulatorMessage message;
  if (replica.base_tick && replica.reported_tick < replica.get_tick() && !is_silent &&
      (!is_slow || replica.get_tick() % 2 == 0)) {
    pb::HashReport& report = *message.mutable_hash_reports()->add_reports();
    report.set_arena_id(arena_id.value);
    report.set_replica_id(replica.replica_id);
    report.set_first_tick(replica.reported_tick + 1);
    report.set_is_idle(is_idle);
    if (replica.reported_tick == replica.verified_tick) {
      report.set_body_count(body_counts.contains(arena_id) ? body_counts.at(arena_id) : 1);
    }
    report.set_tick_cost_us(static_cast<uint32_t>(get_tick_cost(arena_id) / 1us));
    const uint64_t last_tick = is_slow ? replica.reported_tick + 1 : replica.get_tick();
    while (replica.reported_tick < last_tick) {
      const uint64_t state = replica.states.at(++replica.reported_tick - *replica.base_tick);
      report.add_state_hashes(state);
      report.add_frame_hashes(~state);
    }
    network_.send(replica.leader_id, Channel::kReplica, message);
  }
  if (replica.request_id == 0 &&
      (!replica.base_tick || replica.get_tick() < replica.committed_tick)) {
    pb::FetchRequest& request = *message.mutable_fetch_request();
    request.set_request_id(replica.request_id = ++last_request_id_);
    request.set_arena_id(arena_id.value);
    if (replica.base_tick) {
      request.mutable_tick_range()->set_first_tick(replica.get_tick() + 1);
      request.mutable_tick_range()->set_last_tick(replica.committed_tick);
    } else {
      request.mutable_base_state()->set_last_tick(requests_recent_states ? UINT64_MAX
                                                                         : replica.verified_tick);
    }
    network_.send(replica.leader_id, Channel::kReplica, message);
  }
}

}  // namespace tickarena
