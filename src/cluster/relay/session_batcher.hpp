#pragma once

#include <map>

#include "base/environment.hpp"
#include "proto/session.pb.h"

namespace tickarena {

/// Collects a relay's session requests into one message per leader.
///
/// A command gains nothing by reaching the leader long before its tick closes, so it may wait for
/// others to share its write. It waits for at most half of the time that remains, so that the other
/// half absorbs late timers and network jitter (journal/command-batching.md).
class SessionBatcher {
 public:
  /// Commands do not wait from this long before a deadline...
  static constexpr Duration kMarginBeforeDeadline = 500us;
  /// ...until this long after it, which covers the error of the clock conversion.
  static constexpr Duration kMarginAfterDeadline = 1500us;
  /// Bounds how many commands miss their tick if the gateway stalls just before the deadline.
  static constexpr Duration kDelayMax = 4ms;

  using Sender = std::function<void(NodeId leader_id, const pb::SessionRequestBatch&)>;

  SessionBatcher(Environment& environment, Sender send_requests)
      : environment_(environment), send_requests_(std::move(send_requests)) {}

  /// See compute_clock_offset().
  void set_clock_offset(NodeId leader_id, Duration offset) {
    batches_[leader_id].clock_offset = offset;
  }

  /// These leave with the next flush(), and take the waiting commands along.
  void add_open(NodeId leader_id, const pb::OpenSession& open);
  void add_closed_handle(NodeId leader_id, uint64_t handle);
  /// Returns the message to fill in. `tick_deadline` is any deadline of the command's partition on
  /// the leader's clock.
  pb::SubmitCommand& add_command(NodeId leader_id, Instant tick_deadline);

  /// Sends the batches that are due, and returns when the next one is.
  Instant flush();

 private:
  struct Batch {
    pb::SessionRequestBatch requests;
    Duration clock_offset{};
    Instant started_at;
    Instant send_time = kNever;
  };

  pb::SessionRequestBatch& schedule_batch(NodeId leader_id, Instant send_time);

  Environment& environment_;
  Sender send_requests_;
  /// By leader. The messages are reused.
  std::map<NodeId, Batch> batches_;
};

}  // namespace tickarena
