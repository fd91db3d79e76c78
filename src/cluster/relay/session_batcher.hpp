#pragma once

#include <atomic>
#include <boost/container/flat_map.hpp>
#include <mutex>
#include <optional>
#include <vector>

#include "base/environment.hpp"
#include "proto/session.pb.h"

namespace tickarena {

/// Collects the session requests of all relays of a node into one message per leader. Thread-safe,
/// except for flush().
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

  /// `message` is a pb::SessionRequestBatch.
  using Sender = std::function<void(NodeId leader_id, ByteView message)>;

  /// A poller of `environment` must call flush().
  SessionBatcher(Environment& environment, Sender send_requests)
      : environment_(environment), send_requests_(std::move(send_requests)) {}

  /// See compute_clock_offset().
  void set_clock_offset(NodeId leader_id, Duration offset);

  /// These leave with the next flush(), and take the waiting commands along.
  void add_open(Environment& caller, NodeId leader_id, const pb::OpenSession& open);
  void add_closed_handle(Environment& caller, NodeId leader_id, uint64_t handle);
  void add_silence_change(Environment& caller, NodeId leader_id, const pb::SilenceChange& change);
  /// `tick_deadline` is any deadline of the command's partition on the leader's clock.
  void add_command(Environment& caller, NodeId leader_id, Instant tick_deadline,
                   const pb::SubmitCommand& command);

  /// Sends the batches that are due, and returns when the next one is.
  Instant flush();

 private:
  struct Batch {
    std::vector<Bytes> messages;
    Duration clock_offset{};
    Instant started_at;
    Instant send_time = kNever;
  };

  void add_request(Environment& caller, NodeId leader_id, std::optional<Instant> tick_deadline,
                   ByteView request);

  Environment& environment_;
  Sender send_requests_;
  std::mutex mutex_;
  /// By leader.
  boost::container::flat_map<NodeId, Batch> batches_;
  /// The earliest of `batches_`. Changes only under `mutex_`.
  std::atomic<Instant> next_send_time_ = kNever;
};

}  // namespace tickarena
