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
/// One command is in flight at a time, and its measured delay sets the gain. The motion succeeds
/// only with a reading at rest in the target pose, so a late command costs time but no accuracy.
/// See journal/beginners-api.md.
class RoverMotion {
 public:
  explicit RoverMotion(const MotionRequest& request) : request_(request) {}

  /// Takes every view, with the rover's angle if it has the rover. The views count the revolutions,
  /// because they continue across a lost connection, unlike the readings. Unless it rested
  /// through skipped steps, the rover then takes the shorter way to its target heading, and a turn
  /// by an angle is "interrupted".
  void add_view(Tick tick, uint64_t step_count, std::optional<uint32_t> rover_angle);
  /// Takes the newest reading, which may be null. Returns a command to send at once, whose end must
  /// be reported by one of the next two calls.
  [[nodiscard]] std::optional<world::DriveCommand> update_motion(
      const protocol::RoverState* reading);
  void on_drive_applied(Tick tick);
  void on_drive_refused();

  /// Returns "ok", "blocked" or "interrupted" once the motion has ended.
  [[nodiscard]] std::optional<std::string_view> get_end_status() const { return end_status_; }

 private:
  /// In m/s along the rover's heading, and in rad/s.
  struct Speeds {
    double forward = 0;
    double turn = 0;

    bool operator==(const Speeds&) const = default;
  };

  struct Drive {
    Tick sent_tick;
    uint64_t sent_step_count = 0;
    /// As expected when it was sent.
    uint64_t period_ticks = 0;
    Speeds speeds;
    uint8_t duration_ticks = 0;
    std::optional<Tick> applied_tick;
    bool is_in_flight = true;
    /// What the command adds to the magnitude of `speeds.forward`.
    double friction_speed = 0;
  };

  /// The rover's state in the frame of its target pose. Angles include whole revolutions.
  struct State {
    double x = 0;
    double y = 0;
    double angle = 0;
    double velocity_x = 0;
    double velocity_y = 0;
    double angular_velocity = 0;
  };

  struct Pose {
    double x = 0;
    double y = 0;
    double angle = 0;
  };

  /// Updates `friction_speed_` from the velocity under `drive`.
  void estimate_friction(const Drive& drive);
  /// These two end the compensation for good, if brakes do not hold the rover or it comes no closer
  /// to its target. On a slope, the compensation would hide the stall until the motion's timeout.
  void check_brake();
  void check_friction_progress(uint64_t step_count);
  /// Sets `target_` once the rover neither spins nor skids.
  void choose_target(const protocol::RoverState& reading);
  /// Updates `state_`, and detects a relocated rover.
  void add_reading(const protocol::RoverState& reading);
  /// Called once for each applied `drive`.
  void detect_obstacle(const Drive& drive);
  [[nodiscard]] bool is_at_rest() const;
  [[nodiscard]] bool is_at_target() const;
  /// `present_speeds` last until the result is applied.
  [[nodiscard]] Speeds compute_speeds(const Speeds& present_speeds) const;
  [[nodiscard]] double get_heading(const protocol::RoverState& reading) const;
  [[nodiscard]] uint64_t get_period_ticks() const;
  [[nodiscard]] double get_distance_tolerance() const;
  [[nodiscard]] double get_angle_tolerance() const;
  world::DriveCommand make_drive(const Speeds& speeds);

  MotionRequest request_;
  std::optional<Drive> drive_;
  /// In m/s: how much slower than its wheels the rover moves, because it drags on the ground.
  double friction_speed_ = 0;
  /// The least distance from the target with that compensation, and the steps since then.
  std::optional<double> closest_distance_;
  uint64_t step_count_without_progress_ = 0;
  bool is_friction_ignored_ = false;
  /// No drive is compensated before a brake has held the rover.
  bool has_brake_held_ = false;
  int failed_brake_count_ = 0;
  /// From the view at which the last applied command was sent to that command's tick; or 0.
  uint64_t measured_delay_ticks_ = 0;
  /// The delay that the next command is expected to have.
  uint64_t delay_ticks_ = 1;
  /// These three are of the newest view. The heading includes whole revolutions.
  Tick tick_;
  uint64_t step_count_ = 0;
  std::optional<double> view_heading_;
  /// These two are of the newest view that had the rover.
  uint64_t heading_step_count_ = 0;
  std::optional<uint32_t> view_angle_;
  /// Two consecutive steps and all later views have shown that angle.
  bool is_angle_constant_ = false;
  bool is_revolution_count_known_ = true;
  /// Until this is set, all commands are brakes.
  std::optional<Pose> target_;
  protocol::RoverState reading_;
  State state_;
  /// The steps under a command of this motion, and the consecutive ones of them without progress.
  uint64_t driven_step_count_ = 0;
  uint64_t stalled_step_count_ = 0;
  /// The longest period among the readings that stalled_step_count_ counts.
  uint64_t stalled_period_ticks_ = 0;
  /// The longest way to the target after an outage, in which the rover may have coasted.
  double coasted_amount_ = 0;
  bool is_blocked_ = false;
  std::optional<std::string_view> end_status_;
};

}  // namespace tickarena::binding
