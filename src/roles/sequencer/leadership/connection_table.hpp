#pragma once

#include <boost/unordered/unordered_flat_map.hpp>
#include <cstdint>
#include <map>
#include <memory>
#include <optional>

#include "base/error.hpp"
#include "base/ids.hpp"
#include "base/time.hpp"
#include "proto/session.pb.h"
#include "roles/sequencer/leadership/outbox.hpp"

namespace tickarena {

class ArenaSessions;

/// One epoch of a session, as a gateway opened it on this node.
struct SessionConnection {
  NodeId gateway_id;
  uint64_t handle = 0;
  ArenaId arena_id;
  SessionId session_id;
  uint32_t epoch = 0;
  bool is_teacher = false;
  uint64_t link_id = 0;
  uint64_t link_nonce = 0;
  uint64_t first_unresolved_sequence = 0;
  Tick opened_tick;
  bool is_joinable = false;

  /// Both are set once the epoch is committed.
  ArenaSessions* sessions = nullptr;
  ParticipantId participant_id;
  /// Set if its link is full: the connection only learns its outcomes, and then ends with this.
  std::optional<Error> admission_error;
  /// True once SessionOpened is sent.
  bool is_open = false;
  /// From the latest SilenceChange.
  bool is_silent = false;
  /// When the first SessionOpened of the epoch was sent.
  Instant opened_at;
  /// The highest sequence number received or saved.
  uint64_t last_sequence = 0;
  /// The other connection of the epoch, which has the same `last_sequence`.
  SessionConnection* twin = nullptr;
  /// If set, a sequence up to `last_sequence` is a copy.
  bool has_had_twin = false;
};

/// The connections of all gateways to this node's leaders, and the responses queued for them. The
/// number of connections is limited by the sockets of the gateways.
class ConnectionTable {
 public:
  explicit ConnectionTable(PeerNetwork& network) : responses_(network, Channel::kSession) {}

  /// The handle must be unused. The address of the result is stable until it is removed.
  SessionConnection& add(NodeId gateway_id, const pb::OpenSession& request);
  [[nodiscard]] SessionConnection* find(NodeId gateway_id, uint64_t handle);

  /// Removes `connection` from the table and from its arena, where its twin replaces it.
  void remove(SessionConnection& connection);
  /// Removes `connection` and its twin, and tells their gateways.
  void close(SessionConnection& connection, const Error& error);
  void remove_gateway(NodeId gateway_id);
  void close_partition(PartitionId partition_id, const Error& error);

  /// Sends SessionClosed for a handle that is not in the table.
  void reject_handle(NodeId gateway_id, uint64_t handle, const Error& error);
  /// Tells the twin too.
  void refuse_command(const SessionConnection& connection, uint64_t sequence, const Error& error);
  pb::SessionResponseBatch& get_responses(NodeId gateway_id) {
    return responses_.get_message(gateway_id);
  }
  void flush() { responses_.flush(); }

 private:
  std::map<NodeId, boost::unordered_flat_map<uint64_t, std::unique_ptr<SessionConnection>>>
      connections_;
  Outbox<pb::SessionResponseBatch> responses_;
};

}  // namespace tickarena
