#include "log/consensus/peer_transport.hpp"

namespace tickarena::raft {
namespace {

constexpr uint32_t kBatchVersion = 2;
/// Entries and snapshot chunks wait in the log while a lane holds this much for their peer.
constexpr size_t kQueuedBytesMax = size_t{2} << 20;
/// A partition with a live arena has an entry in every tick. The few entries of an election or a
/// request leave two nodes idle.
constexpr Duration kIdleDelay = 1s;
constexpr uint64_t kIdleEntryMessageCountMax = 16;

}  // namespace

PeerTransport::PeerTransport(Environment& environment, PeerNetwork& network,
                             const LogOptions& options, const HistoryGuard& guard)
    : environment_(environment),
      network_(network),
      options_(options),
      guard_(guard),
      clock_(environment.get_time(), 2 * options.heartbeat_interval),
      detector_(options) {}

PeerTransport::Outbox& PeerTransport::watch_peer(NodeId node_id) {
  const auto [entry, is_new] = outboxes_.try_emplace(node_id);
  if (is_new) {
    detector_.watch(node_id, network_.is_connected(node_id), get_time());
  }
  return entry->second;
}

void PeerTransport::record_connection(NodeId node_id) {
  detector_.record_connection(node_id, get_time());
  // The peer expects a heartbeat before it knows that this node is idle.
  if (const auto outbox = outboxes_.find(node_id); outbox != outboxes_.end()) {
    outbox->second.is_idle = false;
  }
}

void PeerTransport::record_entries(const pb::RaftMessage& message, Outbox& outbox) const {
  if (message.partition_id() != kControllerPartitionId.value &&
      !message.append_request().entries().empty()) {
    const bool has_paused = get_time() >= std::exchange(outbox.entry_time, get_time()) + kIdleDelay;
    outbox.entry_message_count = has_paused ? 1 : outbox.entry_message_count + 1;
  }
}

bool PeerTransport::is_alive(NodeId node_id) {
  if (node_id == network_.get_node_id()) {
    return true;
  }
  watch_peer(node_id);
  return detector_.is_alive(node_id);
}

LeadershipPenalty PeerTransport::get_penalty(NodeId node_id) const {
  if (node_id == network_.get_node_id()) {
    return penalty_;
  }
  const auto outbox = outboxes_.find(node_id);
  return outbox == outboxes_.end() ? LeadershipPenalty::kNone : outbox->second.peer_penalty;
}

bool PeerTransport::has_slow_disk(NodeId node_id) const {
  const auto outbox = outboxes_.find(node_id);
  return outbox != outboxes_.end() && outbox->second.has_slow_disk;
}

bool PeerTransport::has_send_capacity(NodeId node_id, Lane lane) const {
  const size_t batched_bytes = lane == Lane::kLive ? outboxes_.at(node_id).entry_bytes : 0;
  return network_.get_queued_bytes(node_id, lane) + batched_bytes < kQueuedBytesMax;
}

void PeerTransport::send(NodeId node_id, pb::RaftMessage&& message, Lane lane) {
  if (lane == Lane::kBulk) {
    pb::RaftBatch batch;
    *batch.add_messages() = std::move(message);
    // It may arrive after later batches of the live lane, so it must not shorten the timeout.
    batch.set_is_idle(allows_idling(node_id));
    send_batch(node_id, batch, lane);
    return;
  }
  Outbox& outbox = watch_peer(node_id);
  for (const pb::LogEntry& entry : message.append_request().entries()) {
    outbox.entry_bytes += entry.payload().size();
  }
  record_entries(message, outbox);
  *outbox.batch.add_messages() = std::move(message);
}

void PeerTransport::send_batch(NodeId node_id, pb::RaftBatch& batch, Lane lane) {
  batch.set_version(kBatchVersion);
  batch.set_is_unavailable(!is_available_);
  batch.set_leadership_penalty(static_cast<uint32_t>(penalty_));
  batch.set_has_slow_disk(has_slow_disk_);
  batch.set_cluster_history_id(guard_.get_identity().history_id.value);
  batch.set_is_history_confirmed(is_history_confirmed_);
  network_.send(node_id, Channel::kConsensus, batch, lane);
}

Result<void> PeerTransport::receive_batch(NodeId node_id, ByteView bytes, pb::RaftBatch& batch) {
  if (!batch.ParseFromArray(bytes.data(), static_cast<int>(bytes.size()))) {
    return make_error(ErrorCode::kMalformed, "node_id={} sent a malformed log batch of {} bytes",
                      node_id, bytes.size());
  }
  if (batch.version() != kBatchVersion) {
    return make_error(ErrorCode::kUnsupportedVersion,
                      "node_id={} sent log batch version={}, not the supported {}", node_id,
                      batch.version(), kBatchVersion);
  }
  Outbox& outbox = watch_peer(node_id);
  outbox.has_slow_disk = batch.has_slow_disk();
  outbox.peer_penalty = static_cast<LeadershipPenalty>(batch.leadership_penalty());
  detector_.record_message(node_id, !batch.is_unavailable(), get_time(), batch.is_idle());
  if (std::ranges::any_of(batch.messages(), [](const pb::RaftMessage& message) {
        return !message.append_request().entries().empty();
      })) {
    detector_.record_entries(node_id);
  }
  for (const pb::RaftMessage& message : batch.messages()) {
    record_entries(message, outbox);
  }
  return {};
}

Instant PeerTransport::flush(bool is_available) {
  const bool has_changed = is_available != std::exchange(is_available_, is_available);
  const Instant now = get_time();
  Instant deadline = now + options_.heartbeat_interval;
  const bool has_changed_status = std::exchange(has_changed_status_, false);
  const Duration idle_interval = kIdleHeartbeatFactor * options_.heartbeat_interval;
  for (auto& [node_id, outbox] : outboxes_) {
    const bool is_idle =
        allows_idling(node_id) && (now >= outbox.entry_time + kIdleDelay ||
                                   outbox.entry_message_count <= kIdleEntryMessageCountMax);
    const bool stays_idle = is_idle && outbox.is_idle && !has_changed_status;
    if (has_changed || outbox.batch.messages_size() > 0 ||
        now >= outbox.send_time + (stays_idle ? idle_interval : options_.heartbeat_interval)) {
      outbox.batch.set_is_idle(outbox.is_idle = is_idle);
      send_batch(node_id, outbox.batch, Lane::kLive);
      outbox.batch.Clear();
      outbox.entry_bytes = 0;
      outbox.send_time = now;
    } else if (!stays_idle) {
      outbox.is_idle = false;
    }
    // Idle heartbeats leave in the call that is due anyway.
    if (!outbox.is_idle) {
      deadline = std::min(deadline, outbox.send_time + options_.heartbeat_interval);
    }
  }
  return deadline;
}

}  // namespace tickarena::raft
