#pragma once

#include <optional>
#include <string_view>

#include "client/protocol/sensor_messages.hpp"
#include "simulation/formats/command.hpp"

namespace tickarena::binding {

/// A straight drive in m and m/s, or a counterclockwise turn on the spot in rad and rad/s.
struct MotionRequest {
  bool is_turn = false;
  /// `amount` is the heading to reach, the shorter way round.
  bool is_heading = false;
  double amount = 0;
  double speed = 0;
};

/// Carries out a MotionRequest with drive commands. Performs no I/O.
///
/// One command is in flight at a time, and its measured delay sets the gain. The motion ends only
/// after a reading at rest, so a late command costs time but no accuracy. See
/// journal/beginners-api.md.
class RoverMotion {
 public:
  explicit RoverMotion(const MotionRequest& request) : request_(request) {}

  /// Takes the newest view's tick and step count, and the newest reading, which may be null.
  /// Returns a command to send at once, whose end must be reported by one of the next two calls.
  [[nodiscard]] std::optional<world::DriveCommand> update_motion(
      Tick tick, uint64_t step_count, const protocol::RoverState* reading);
  void on_drive_applied(Tick tick);
  void on_drive_refused();

  /// Returns "ok", "blocked" or "interrupted" once the motion has ended.
  [[nodiscard]] std::optional<std::string_view> get_end_status() const { return end_status_; }

 private:
  struct Drive {
    Tick sent_tick;
    uint64_t sent_step_count = 0;
    /// In the unit of MotionRequest::speed, and signed.
    double speed = 0;
    uint8_t duration_ticks = 0;
    std::optional<Tick> applied_tick;
    bool is_in_flight = true;
  };

  /// Updates `progress_` and `velocity_`, and detects a relocated rover.
  void add_reading(const protocol::RoverState& reading, uint64_t new_step_count);
  /// Called once for each applied `drive`.
  void detect_obstacle(const Drive& drive, uint64_t period_ticks);
  [[nodiscard]] double compute_speed(double period_s) const;
  [[nodiscard]] double get_tolerance() const;
  world::DriveCommand make_drive(Tick tick, double speed, double period_s);

  MotionRequest request_;
  std::optional<Drive> drive_;
  /// From the reading for the last applied command to that command's tick.
  uint64_t delay_ticks_ = 1;
  /// Both are set from the first reading after the first command, which is a brake.
  std::optional<protocol::RoverState> start_;
  protocol::RoverState reading_;
  uint64_t step_count_ = 0;
  uint64_t reading_step_count_ = 0;
  double progress_ = 0;
  double velocity_ = 0;
  /// The steps under a command of this motion, and the consecutive ones of them without progress.
  uint64_t driven_step_count_ = 0;
  uint64_t stalled_step_count_ = 0;
  bool is_blocked_ = false;
  std::optional<std::string_view> end_status_;
};

}  // namespace tickarena::binding
