#pragma once

#include <optional>

#include "base/ids.hpp"
#include "base/time.hpp"

namespace tickarena::client {

/// Decides when a client uses both of its paths (journal/two-paths.md).
class RedundancyPolicy {
 public:
  /// A lost packet delays a frame by more than this, and ordinary jitter does not.
  static constexpr Duration kSilenceMax = 45ms;
  /// Both paths are used for this time after a delay, and for the second time after the secondary
  /// path has hidden one.
  static constexpr Duration kTrialDuration = 4s;
  static constexpr Duration kHoldDuration = 15s;

  /// Records a new tick. `age` is the time since it closed, if that is known.
  void record_update(Instant now, std::optional<Duration> age);
  void record_delay(Instant now) { extend_redundancy(now, kTrialDuration); }
  void record_hidden_delay(Instant now) { extend_redundancy(now, kHoldDuration); }
  /// Follows each frame, duplicates included, with the newest ticks of the two paths. Undoes the
  /// redundancy that a silence started if both paths shared it, as in a stall of the servers.
  void record_path_ticks(Instant now, Tick first_tick, Tick second_tick, Duration round_trip_time);
  /// Detects silence. Returns the next deadline, or kNever.
  Instant poll(Instant now, bool is_view_live);

  [[nodiscard]] bool is_redundant(Instant now) const { return now < redundant_until_; }

 private:
  /// A silence whose cause is not known yet.
  struct Silence {
    Instant detected_at;
    Instant previous_redundant_until;
    /// The tick that ended it was no older than usual, so no link delayed it.
    bool has_ended_on_time = false;
    /// When the first tick after it arrived, and that tick.
    Instant ended_at = kNever;
    Tick end_tick;
  };

  void extend_redundancy(Instant now, Duration duration);
  void detect_full_link(Instant now, Duration age);

  Instant redundant_until_ = Instant::min();
  Instant silence_deadline_ = kNever;
  std::optional<Silence> silence_;
  /// Until this time, late outcomes and overtakes belong to a stall that both paths shared.
  Instant shared_stall_until_ = Instant::min();
  /// True if `silence_deadline_` was extended once because the client did not run.
  bool was_stalled_ = false;
  /// The age of a tick that meets no queue.
  Duration base_age_ = 1h;
  /// The time since which every tick has met a queue.
  Instant queued_since_ = kNever;
  Instant suppressed_until_ = Instant::min();
  uint32_t backoff_count_ = 0;
};

}  // namespace tickarena::client
