#include "cluster/relay/session_batcher.hpp"

#include "base/metrics.hpp"

namespace tickarena {

void SessionBatcher::add_open(NodeId leader_id, const pb::OpenSession& open) {
  *schedule_batch(leader_id, Instant::min()).add_opens() = open;
}

void SessionBatcher::add_closed_handle(NodeId leader_id, uint64_t handle) {
  schedule_batch(leader_id, Instant::min()).add_closed_handles(handle);
}

pb::SubmitCommand& SessionBatcher::add_command(NodeId leader_id, Instant tick_deadline) {
  const Instant now = environment_.get_time();
  const Duration phase =
      (tick_deadline + batches_[leader_id].clock_offset + kMarginAfterDeadline - now) % kTickPeriod;
  const Duration remaining_time = (phase + kTickPeriod) % kTickPeriod - kMarginAfterDeadline;
  const Duration delay = std::min(kDelayMax, (remaining_time - kMarginBeforeDeadline) / 2);
  return *schedule_batch(leader_id, now + delay).add_commands();
}

pb::SessionRequestBatch& SessionBatcher::schedule_batch(NodeId leader_id, Instant send_time) {
  Batch& batch = batches_[leader_id];
  if (batch.send_time == kNever) {
    batch.started_at = environment_.get_time();
  }
  batch.send_time = std::min(batch.send_time, send_time);
  return batch.requests;
}

Instant SessionBatcher::flush() {
  const Instant now = environment_.get_time();
  Instant next_send_time = kNever;
  for (auto& [leader_id, batch] : batches_) {
    if (batch.send_time <= now) {
      send_requests_(leader_id, batch.requests);
      environment_.get_metrics().command_forward.record(now - batch.started_at);
      batch.requests.Clear();
      batch.send_time = kNever;
    }
    next_send_time = std::min(next_send_time, batch.send_time);
  }
  return next_send_time;
}

}  // namespace tickarena
