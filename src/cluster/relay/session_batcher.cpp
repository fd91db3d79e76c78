#include "cluster/relay/session_batcher.hpp"

#include "base/metrics.hpp"
#include "base/wire_fields.hpp"

namespace tickarena {
namespace {

/// A further request starts another message.
constexpr size_t kBatchBytesMax = 64 << 10;

/// Returns a SessionRequestBatch that has only `request`, valid until this thread's next call.
/// Protobuf reads concatenated messages as one.
ByteView serialize_request(int field_number, const google::protobuf::MessageLite& request) {
  thread_local Bytes message;
  message.clear();
  ByteWriter writer(message);
  writer.write_varint(make_wire_tag(field_number));
  writer.write_varint(request.ByteSizeLong());
  const size_t offset = message.size();
  message.resize(offset + request.GetCachedSize());
  request.SerializeWithCachedSizesToArray(reinterpret_cast<uint8_t*>(&message[offset]));
  return message;
}

Duration compute_command_delay(Duration time_to_deadline) {
  const Duration phase = (time_to_deadline + SessionBatcher::kMarginAfterDeadline) % kTickPeriod;
  const Duration remaining_time =
      (phase + kTickPeriod) % kTickPeriod - SessionBatcher::kMarginAfterDeadline;
  return std::min(SessionBatcher::kDelayMax,
                  (remaining_time - SessionBatcher::kMarginBeforeDeadline) / 2);
}

}  // namespace

void SessionBatcher::set_clock_offset(NodeId leader_id, Duration offset) {
  const std::scoped_lock lock(mutex_);
  batches_[leader_id].clock_offset = offset;
}

void SessionBatcher::add_open(Environment& caller, NodeId leader_id, const pb::OpenSession& open) {
  add_request(caller, leader_id, {},
              serialize_request(pb::SessionRequestBatch::kOpensFieldNumber, open));
}

void SessionBatcher::add_closed_handle(Environment& caller, NodeId leader_id, uint64_t handle) {
  pb::SessionRequestBatch batch;
  batch.add_closed_handles(handle);
  add_request(caller, leader_id, {}, batch.SerializeAsString());
}

void SessionBatcher::add_silence_change(Environment& caller, NodeId leader_id,
                                        const pb::SilenceChange& change) {
  add_request(caller, leader_id, {},
              serialize_request(pb::SessionRequestBatch::kSilenceChangesFieldNumber, change));
}

void SessionBatcher::add_command(Environment& caller, NodeId leader_id, Instant tick_deadline,
                                 const pb::SubmitCommand& command) {
  add_request(caller, leader_id, tick_deadline,
              serialize_request(pb::SessionRequestBatch::kCommandsFieldNumber, command));
}

void SessionBatcher::add_request(Environment& caller, NodeId leader_id,
                                 std::optional<Instant> tick_deadline, ByteView request) {
  const Instant now = caller.get_time();
  std::unique_lock lock(mutex_);
  Batch& batch = batches_[leader_id];
  if (batch.send_time == kNever) {
    batch.started_at = now;
  }
  if (batch.messages.empty() || batch.messages.back().size() >= kBatchBytesMax) {
    batch.messages.emplace_back();
  }
  batch.messages.back().append(request);
  const Instant send_time =
      tick_deadline ? now + compute_command_delay(*tick_deadline + batch.clock_offset - now) : now;
  batch.send_time = std::min(batch.send_time, send_time);
  if (send_time < next_send_time_.load()) {
    next_send_time_ = send_time;
    lock.unlock();
    if (&caller != &environment_) {
      environment_.request_poll_at(send_time);
    }
  }
}

Instant SessionBatcher::flush() {
  const Instant now = environment_.get_time();
  if (const Instant send_time = next_send_time_; now < send_time) {
    return send_time;
  }
  Instant next_send_time = kNever;
  std::vector<std::pair<NodeId, std::vector<Bytes>>> due_batches;
  {
    const std::scoped_lock lock(mutex_);
    for (auto& [leader_id, batch] : batches_) {
      if (batch.send_time <= now) {
        due_batches.emplace_back(leader_id, std::exchange(batch.messages, {}));
        environment_.get_metrics().command_forward.record(now - batch.started_at);
        batch.send_time = kNever;
      }
      next_send_time = std::min(next_send_time, batch.send_time);
    }
    next_send_time_ = next_send_time;
  }
  for (const auto& [leader_id, messages] : due_batches) {
    for (const Bytes& message : messages) {
      send_requests_(leader_id, message);
    }
  }
  return next_send_time;
}

}  // namespace tickarena
