#include "roles/sequencer/leadership/connection_table.hpp"

#include <array>

#include "roles/sequencer/leadership/arena_sessions.hpp"

namespace tickarena {

SessionConnection& ConnectionTable::add(NodeId gateway_id, const pb::OpenSession& request) {
  std::unique_ptr<SessionConnection>& connection = connections_[gateway_id][request.handle()];
  connection = std::make_unique<SessionConnection>(SessionConnection{
      .gateway_id = gateway_id,
      .handle = request.handle(),
      .arena_id = {request.arena_id()},
      .session_id = {request.session_id()},
      .epoch = request.epoch(),
      .is_teacher = request.is_teacher(),
      .link_id = request.link_id(),
      .link_nonce = request.link_nonce(),
      .first_unresolved_sequence = request.first_unresolved_sequence(),
      .opened_tick = {request.opened_tick()},
      .is_joinable = request.is_joinable(),
  });
  return *connection;
}

SessionConnection* ConnectionTable::find(NodeId gateway_id, uint64_t handle) {
  auto& connections = connections_[gateway_id];
  const auto connection = connections.find(handle);
  return connection == connections.end() ? nullptr : connection->second.get();
}

void ConnectionTable::remove(SessionConnection& connection) {
  if (connection.sessions != nullptr) {
    connection.sessions->detach(connection);
  }
  const uint64_t handle = connection.handle;
  connections_[connection.gateway_id].erase(handle);
}

void ConnectionTable::close(SessionConnection& connection, const Error& error) {
  if (SessionConnection* twin = connection.twin) {
    reject_handle(twin->gateway_id, twin->handle, error);
    remove(*twin);
  }
  reject_handle(connection.gateway_id, connection.handle, error);
  remove(connection);
}

void ConnectionTable::remove_gateway(NodeId gateway_id) {
  auto& connections = connections_[gateway_id];
  for (auto position = connections.begin(); position != connections.end();) {
    remove(*(position++)->second);
  }
  connections_.erase(gateway_id);
}

void ConnectionTable::close_partition(PartitionId partition_id, const Error& error) {
  for (auto& [gateway_id, connections] : connections_) {
    for (auto position = connections.begin(); position != connections.end();) {
      SessionConnection& connection = *(position++)->second;
      if (get_partition_id(connection.arena_id) == partition_id) {
        // close() could remove the twin at `position`.
        reject_handle(gateway_id, connection.handle, error);
        remove(connection);
      }
    }
  }
}

void ConnectionTable::reject_handle(NodeId gateway_id, uint64_t handle, const Error& error) {
  pb::SessionClosed& closed = *get_responses(gateway_id).add_closed();
  closed.set_handle(handle);
  closed.set_error_code(static_cast<uint32_t>(error.code));
  closed.set_error_message(error.message);
}

void ConnectionTable::refuse_command(const SessionConnection& connection, uint64_t sequence,
                                     const Error& error) {
  for (const SessionConnection* target :
       std::array<const SessionConnection*, 2>{&connection, connection.twin}) {
    if (target == nullptr) {
      continue;
    }
    pb::CommandOutcome& outcome = *get_responses(target->gateway_id).add_outcomes();
    outcome.set_handle(target->handle);
    outcome.set_sequence(sequence);
    outcome.set_error_code(static_cast<uint32_t>(error.code));
    outcome.set_error_message(error.message);
  }
}

}  // namespace tickarena
