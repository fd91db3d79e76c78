#include "roles/sequencer/leadership/replica_feed.hpp"

#include <algorithm>

#include "base/prefetch.hpp"
#include "base/wire_scalars.hpp"
#include "history/records/history_chunk.hpp"
#include "roles/sequencer/leadership/expected_cost.hpp"

namespace tickarena {
namespace {

bool contains_replica(const ReplicaRecords& replicas, uint32_t replica_id) {
  return std::ranges::count(replicas, replica_id, &pb::ReplicaRecord::replica_id) != 0;
}

}  // namespace

void ReplicaFeed::handle_disconnection(NodeId node_id) {
  if (const auto simulator = simulators_.find(node_id); simulator != simulators_.end()) {
    simulator->second = {};
  }
}

pb::AssignmentUpdate& ReplicaFeed::get_update(NodeId node_id) {
  Simulator& simulator = simulators_[node_id];
  simulator.has_update = true;
  return simulator.update;
}

void ReplicaFeed::update_replicas(const pb::ArenaRecord& arena,
                                  const ReplicaRecords& previous_replicas,
                                  const pb::ReplicaChange& change) {
  for (const pb::FencedReplica& fenced : change.fences()) {
    pb::ReplicaFence& fence = *get_update({fenced.node_id()}).add_fences();
    fence.set_arena_id(arena.arena_id());
    fence.set_replica_id(fenced.replica_id());
    fence.set_tick(fenced.tick());
  }
  for (const pb::ReplicaRecord& replica : previous_replicas) {
    if (!contains_replica(arena.replicas(), replica.replica_id())) {
      get_update({replica.node_id()}).add_released_arena_ids(arena.arena_id());
    }
  }
  for (const pb::ReplicaRecord& replica : arena.replicas()) {
    if (!contains_replica(previous_replicas, replica.replica_id())) {
      add_assignment(arena, replica);
    }
  }
  if (arena.replicas().empty()) {
    arenas_.erase(ArenaId{arena.arena_id()});
    return;
  }
  FedArena& fed_arena = arenas_[{arena.arena_id()}] = {&arena};
  for (const pb::ReplicaRecord& replica : arena.replicas()) {
    fed_arena.simulators.push_back(&simulators_[{replica.node_id()}]);
  }
}

void ReplicaFeed::remove_arena(const pb::ArenaRecord& arena) {
  for (const pb::ReplicaRecord& replica : arena.replicas()) {
    get_update({replica.node_id()}).add_released_arena_ids(arena.arena_id());
  }
  arenas_.erase(ArenaId{arena.arena_id()});
}

void ReplicaFeed::add_assignment(const pb::ArenaRecord& arena, const pb::ReplicaRecord& replica) {
  const NodeId node_id{replica.node_id()};
  add_simulator(node_id);
  // A replica id belongs to one process. After a restart the supervisor assigns a new one.
  if (context_.node.network.get_incarnation(node_id) != Incarnation{replica.incarnation()}) {
    return;
  }
  pb::ReplicaAssignment& assignment = *get_update(node_id).add_assignments();
  assignment.set_arena_id(arena.arena_id());
  assignment.set_replica_id(replica.replica_id());
  assignment.set_committed_tick(get_committed_tick(arena).value);
  assignment.set_verified_tick(get_verified_tick(arena).value);
  assignment.set_expected_tick_cost_us(static_cast<uint32_t>(get_expected_tick_cost(arena) / 1us));
  assignment.set_expected_memory_kib(get_expected_memory_kib(arena));
  assignment.set_is_suspect(get_verified_tick(arena).value < arena.suspect_tick());
}

void ReplicaFeed::prefetch_arena(ArenaId arena_id) const {
  if (const auto entry = arenas_.find(arena_id); entry != arenas_.end()) {
    prefetch_object(&entry->second);
  }
}

void ReplicaFeed::add_tick(const pb::ArenaRecord& arena, const pb::LoggedTick& tick,
                           bool requests_checkpoint) {
  const auto entry = arenas_.find({arena.arena_id()});
  if (entry == arenas_.end()) {
    return;
  }
  WireScalars<3> header;
  header.add_varint(pb::CommittedTick::kArenaIdFieldNumber, arena.arena_id());
  header.add_varint(pb::CommittedTick::kTickFieldNumber, tick.tick());
  header.add_varint(pb::CommittedTick::kRequestsCheckpointFieldNumber, requests_checkpoint ? 1 : 0);
  encoded_commands_.clear();
  for (const pb::LoggedCommand& command : tick.commands()) {
    WireScalars<3> fields;
    fields.add_varint(pb::LoggedCommand::kParticipantIdFieldNumber, command.participant_id());
    fields.add_varint(pb::LoggedCommand::kIsTeacherFieldNumber, command.is_teacher() ? 1 : 0);
    fields.add_size(pb::LoggedCommand::kDataFieldNumber, command.data().size());
    append_wire_parts(encoded_commands_, pb::CommittedTick::kCommandsFieldNumber,
                      fields.get_bytes(), ByteView(command.data()));
  }
  encoded_tick_.clear();
  append_wire_parts(encoded_tick_, pb::TickBatch::kTicksFieldNumber, header.get_bytes(),
                    ByteView(encoded_commands_));
  for (Simulator* simulator : entry->second.simulators) {
    simulator->encoded_ticks += encoded_tick_;
  }
}

void ReplicaFeed::synchronize(NodeId node_id, Simulator& simulator) {
  simulator.is_synchronized = true;
  pb::AssignmentUpdate& update = get_update(node_id);
  update.set_is_complete(true);
  update.clear_assignments();
  for (const auto& [arena_id, arena] : arenas_) {
    for (const pb::ReplicaRecord& replica : arena.record->replicas()) {
      if (replica.node_id() == node_id.value) {
        add_assignment(*arena.record, replica);
      }
    }
  }
}

void ReplicaFeed::flush(Instant closed_at) {
  PeerNetwork& network = context_.node.network;
  pb::TickBatch header;
  header.set_log_generation(context_.get_generation().value);
  header.set_closed_at_ns(to_nanoseconds(closed_at));
  for (auto& [node_id, simulator] : simulators_) {
    if (!simulator.is_synchronized && network.is_connected(node_id)) {
      synchronize(node_id, simulator);
    }
    if (simulator.has_update) {
      simulator.has_update = false;
      pb::LeaderMessage message;
      pb::AssignmentUpdate& update = *message.mutable_assignment_update();
      update.Swap(&simulator.update);
      update.set_partition_id(context_.partition_id.value);
      update.set_log_generation(context_.get_generation().value);
      update.set_term(context_.term.value);
      network.send(node_id, Channel::kReplica, message);
    }
    if (!simulator.encoded_ticks.empty()) {
      header.AppendToString(&simulator.encoded_ticks);
      encoded_message_.clear();
      append_wire_field(encoded_message_, pb::LeaderMessage::kTickBatchFieldNumber,
                        simulator.encoded_ticks);
      network.send_bytes(node_id, Channel::kReplica, encoded_message_);
      simulator.encoded_ticks.clear();
    }
  }
}

}  // namespace tickarena
