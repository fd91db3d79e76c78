#pragma once

#include <array>
#include <deque>

#include "base/ids.hpp"
#include "base/time.hpp"

namespace tickarena::client {

/// Predicts the last time at which a command can be sent for a tick (journal/input-deadline.md).
///
/// A deadline precedes the earliest arrival of its tick's frame by a round trip and a margin. The
/// margin adapts, so that one command in kCommandsPerMiss is too late for its tick.
class InputScheduler {
 public:
  static constexpr int kCommandsPerMiss = 400;

  void record_frame(Instant now, Tick tick);
  /// Schedules the next deadline, unless one is scheduled. Deadlines are at least two ticks apart,
  /// so one command for each stays within the rate limit.
  void request_deadline(Instant now, Duration round_trip_time);
  /// Returns kNever if none is scheduled.
  [[nodiscard]] Instant get_deadline() const { return deadline_; }
  /// Returns true once per request, when its deadline is due.
  [[nodiscard]] bool take_due_deadline(Instant now);

  /// For a command without a target tick. `command_id` increases.
  void record_command(Instant now, uint64_t command_id);
  void record_acknowledgement(uint64_t command_id, Tick tick);

 private:
  struct Sample {
    uint64_t command_id;
    Tick expected_tick;
  };

  /// The minimum of a frame's arrival less its tick's periods, in this window and in the last one.
  std::array<Instant, 2> origins_ = {kNever, kNever};
  uint32_t frame_count_ = 0;
  Duration margin_ = 4ms;
  Instant deadline_ = kNever;
  Tick deadline_tick_;
  /// Of the last deadline that was due. The tick is 0 once a command has used it.
  Instant due_deadline_ = Instant::min();
  Tick due_tick_;
  /// Unacknowledged commands that were sent at a deadline. The oldest is dropped at the limit.
  std::deque<Sample> samples_;
};

}  // namespace tickarena::client
