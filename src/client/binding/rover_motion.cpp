#include "client/binding/rover_motion.hpp"

#include <algorithm>
#include <cmath>
#include <utility>

#include "base/time.hpp"
#include "simulation/formats/units.hpp"
#include "simulation/world/scene.hpp"

namespace tickarena::binding {
namespace {

using physics::kRadiansPerTurn;
using physics::to_double;

constexpr double kStepS = 1.0 / kTicksPerSecond;
constexpr double kDegree = kRadiansPerTurn / 360;
constexpr double kHalfTrackM = to_double(world::kRoverDefinition.shape.half_extents.y);
/// 20 commands per second, of the 30 that a participant may send.
constexpr uint64_t kPeriodTicksMin = 3;
/// A longer delay is expected again only once two commands in a row have had it.
constexpr uint64_t kUsualDelayTicksMax = 30;
/// No command that is delayed by more than 2.5 s is applied; a view's delay adds to that.
constexpr uint64_t kDelayTicksMax = 300;
/// A command aims to cover the remainder in this many periods, so one late period is harmless.
constexpr double kHorizonPeriodCount = 1.6;
/// The wheels' traction in m/s², of which a motion plans to use a third for braking.
constexpr double kAccelerationMax = 24;
/// A rover whose client disappears stops driving after this time, unless periods are longer.
constexpr double kDurationTicks = 60;
/// A ground that takes more than this from the rover's speed in each step exceeds the traction.
constexpr double kFrictionSpeedMax = kAccelerationMax * kStepS;
/// The reading of a first brake may show a rover that is still slowing down.
constexpr int kFailedBrakeCountMax = 2;
/// Without readings, a repeated brake reveals whether the rover still exists.
constexpr uint64_t kReadingTimeoutTicks = 30;
/// A reading is this close to the view that counts its revolutions.
constexpr uint64_t kReadingLeadTicksMax = 6;
/// A rover that something else keeps turning starts its drive after this many steps.
constexpr uint64_t kSettlingStepCountMax = 45;
constexpr uint64_t kStalledStepCountMax = 45;
/// In m/s at the wheels. The floor with the highest damping permits 0.83.
constexpr double kFloorSpeedMin = 0.8;
/// Ends a motion that other bodies keep disturbing: this time, kTimeoutPeriodCount periods, and
/// thrice its duration on the slowest floor.
constexpr double kTimeoutBaseS = 10;
constexpr double kTimeoutPeriodCount = 30;
/// A rover that moves faster was returned to its start.
constexpr double kStepLengthMaxM = 0.3;
/// So was one whose wheels move this much further in a step than their speeds explain.
constexpr double kStepDeviationMaxM = 0.05;
/// A rover that has left its line by more than the dead band heads for a point of the line that is
/// at least this distance and this many periods ahead.
constexpr double kLineDeadBandM = 0.001;
constexpr double kLookaheadMinM = 0.25;
constexpr double kLookaheadPeriodCount = 3;
constexpr double kSteeringAngleMax = 0.3;
constexpr double kSteeringRateMax = 1;

/// Returns whether a rover can have driven, or been pushed, from `from` to `to`.
bool is_continuous(const protocol::RoverState& from, const protocol::RoverState& to) {
  const auto tick_count = static_cast<double>(to.tick.value - from.tick.value);
  const double length =
      std::hypot(to_double(to.x) - to_double(from.x), to_double(to.y) - to_double(from.y));
  const double rotation =
      std::remainder(physics::to_radians(to.angle - from.angle), kRadiansPerTurn);
  const auto get_speed = [](const protocol::RoverState& state) {
    return std::hypot(to_double(state.velocity_x), to_double(state.velocity_y));
  };
  const double turn_rate = std::max(std::abs(to_double(from.angular_velocity)),
                                    std::abs(to_double(to.angular_velocity)));
  const double deviation = std::max(length - std::max(get_speed(from), get_speed(to)) * kStepS,
                                    (std::abs(rotation) - turn_rate * kStepS) * kHalfTrackM);
  return to.rover_id == from.rover_id && length <= kStepLengthMaxM * tick_count &&
         (tick_count > 1 || deviation <= kStepDeviationMaxM);
}

/// Returns `angle` in radians, within half a revolution of `nearby_heading`.
double unwrap_angle(uint32_t angle, double nearby_heading) {
  return nearby_heading +
         std::remainder(physics::to_radians(angle) - nearby_heading, kRadiansPerTurn);
}

/// Returns the way covered in `duration_s` while `velocity` approaches `target_velocity`.
double predict_travel(double velocity, double target_velocity, double acceleration,
                      double duration_s) {
  const double change = target_velocity - velocity;
  const double ramp_s = std::min(duration_s, std::abs(change) / acceleration);
  return velocity * duration_s +
         std::copysign(acceleration * ramp_s * (duration_s - ramp_s / 2), change);
}

double compute_speed(double remainder, double speed_max, double acceleration, double period_s) {
  return std::copysign(std::min({speed_max, std::abs(remainder) / (kHorizonPeriodCount * period_s),
                                 std::sqrt(2 * acceleration / 3 * std::abs(remainder))}),
                       remainder);
}

}  // namespace

void RoverMotion::add_view(Tick tick, uint64_t step_count, std::optional<uint32_t> rover_angle) {
  tick_ = tick;
  step_count_ = step_count;
  if (!rover_angle) {
    return;
  }
  double nearby_heading = view_heading_.value_or(0);
  const uint64_t new_step_count = step_count - std::exchange(heading_step_count_, step_count);
  const bool is_unchanged = std::exchange(view_angle_, rover_angle) == rover_angle;
  if (new_step_count > 0) {
    // A spinning rover can show the same angle after a gap, but not in consecutive steps.
    is_angle_constant_ = is_unchanged && (is_angle_constant_ || new_step_count == 1);
  }
  if (new_step_count > 1 && target_ && !is_angle_constant_) {
    // A push or an obstacle in the skipped steps can have changed the count by any number.
    is_revolution_count_known_ = false;
    nearby_heading = target_->angle;
  }
  view_heading_ = unwrap_angle(*rover_angle, nearby_heading);
}

std::optional<world::DriveCommand> RoverMotion::update_motion(const protocol::RoverState* reading) {
  if (!drive_) {
    return make_drive({});
  }
  if (reading != nullptr &&
      (!view_heading_ || reading->tick.value > tick_.value + kReadingLeadTicksMax)) {
    reading = nullptr;
  }
  const bool shows_drive =
      reading != nullptr && drive_->applied_tick && reading->tick >= *drive_->applied_tick;
  if (shows_drive && !target_) {
    choose_target(*reading);
  } else if (target_ && reading != nullptr && reading->tick >= reading_.tick) {
    add_reading(*reading);
  }
  const bool is_due = tick_.value >= drive_->sent_tick.value + kPeriodTicksMin &&
                      step_count_ != drive_->sent_step_count;
  if (end_status_ || drive_->is_in_flight || !is_due) {
    return std::nullopt;
  }
  if (!shows_drive && (drive_->applied_tick || !target_ || reading == nullptr)) {
    const Tick last_tick = drive_->applied_tick.value_or(drive_->sent_tick);
    return tick_.value >= last_tick.value + kReadingTimeoutTicks ? std::optional(make_drive({}))
                                                                 : std::nullopt;
  }
  const bool is_driven =
      shows_drive && reading->tick.value < drive_->applied_tick->value + drive_->duration_ticks;
  if (shows_drive) {
    detect_obstacle(*drive_);
  }
  if (!target_) {
    return make_drive({});
  }
  const bool needs_brake = is_blocked_ || (friction_speed_ > 0 && !has_brake_held_);
  const Speeds speeds =
      needs_brake ? Speeds{}
                  : compute_speeds(is_driven ? drive_->speeds
                                             : Speeds{state_.velocity_x, state_.angular_velocity});
  if (shows_drive && drive_->speeds == Speeds{}) {
    if (is_at_rest() && is_at_target()) {
      const bool counts_revolutions = request_.is_turn && !request_.is_heading;
      end_status_ = counts_revolutions && !is_revolution_count_known_ ? "interrupted" : "ok";
    } else if (is_blocked_ || (is_at_rest() && speeds == Speeds{})) {
      // In the second case the rover was pushed off its line, which its wheels cannot undo here.
      end_status_ = "blocked";
    }
  }
  return end_status_ ? std::nullopt : std::optional(make_drive(speeds));
}

void RoverMotion::on_drive_applied(Tick tick) {
  if (drive_) {
    drive_->is_in_flight = false;
    drive_->applied_tick = tick;
    const uint64_t delay_ticks =
        std::clamp<uint64_t>(tick.value - drive_->sent_tick.value, 1, kDelayTicksMax);
    const uint64_t previous_ticks = std::exchange(measured_delay_ticks_, delay_ticks);
    // One long delay, such as a failover, must not slow the next command by as much.
    delay_ticks_ = previous_ticks == 0
                       ? delay_ticks
                       : std::min(delay_ticks, std::max(kUsualDelayTicksMax, previous_ticks));
  }
}

void RoverMotion::on_drive_refused() {
  if (drive_) {
    drive_->is_in_flight = false;
  }
}

void RoverMotion::choose_target(const protocol::RoverState& reading) {
  const double heading = get_heading(reading);
  const double lateral_velocity = to_double(reading.velocity_y) * std::cos(heading) -
                                  to_double(reading.velocity_x) * std::sin(heading);
  const bool is_straight =
      std::abs(lateral_velocity) * kStepS <= get_distance_tolerance() / 4 &&
      std::abs(to_double(reading.angular_velocity)) * kStepS <= get_angle_tolerance() / 4;
  if (!request_.is_turn && !is_straight && driven_step_count_ <= kSettlingStepCountMax) {
    return;
  }
  if (request_.is_heading) {
    request_.amount = std::remainder(request_.amount - heading, kRadiansPerTurn);
  }
  const double distance = request_.is_turn ? 0 : request_.amount;
  target_ = {.x = to_double(reading.x) + distance * std::cos(heading),
             .y = to_double(reading.y) + distance * std::sin(heading),
             .angle = heading + (request_.is_turn ? request_.amount : 0)};
  reading_ = reading;
  add_reading(reading);
}

void RoverMotion::add_reading(const protocol::RoverState& reading) {
  if (!is_continuous(std::exchange(reading_, reading), reading)) {
    end_status_ = "interrupted";
    return;
  }
  const Pose target = target_.value_or(Pose{});
  const auto rotate = [&](double x, double y) {
    // A turn has no target position.
    return request_.is_turn ? std::pair(0.0, 0.0)
                            : std::pair(x * std::cos(target.angle) + y * std::sin(target.angle),
                                        y * std::cos(target.angle) - x * std::sin(target.angle));
  };
  const auto [x, y] = rotate(to_double(reading.x) - target.x, to_double(reading.y) - target.y);
  const auto [velocity_x, velocity_y] =
      rotate(to_double(reading.velocity_x), to_double(reading.velocity_y));
  state_ = {.x = x,
            .y = y,
            .angle = get_heading(reading) - target.angle,
            .velocity_x = velocity_x,
            .velocity_y = velocity_y,
            .angular_velocity = to_double(reading.angular_velocity)};
}

void RoverMotion::detect_obstacle(const Drive& drive) {
  const uint64_t period_ticks = get_period_ticks();
  const uint64_t elapsed_step_count = step_count_ - drive.sent_step_count;
  // An outage counts as two periods.
  const uint64_t step_count = std::min(elapsed_step_count, 2 * period_ticks);
  driven_step_count_ += step_count;
  if (elapsed_step_count > step_count) {
    coasted_amount_ =
        std::max(coasted_amount_, std::abs(request_.is_turn ? state_.angle : state_.x));
  }
  // The velocity after the command has expired says nothing about obstacles.
  if (elapsed_step_count < measured_delay_ticks_ + drive.duration_ticks) {
    const bool is_turning = drive.speeds.forward == 0;
    const double speed = is_turning ? drive.speeds.turn * kHalfTrackM : drive.speeds.forward;
    const double velocity = is_turning ? state_.angular_velocity * kHalfTrackM : state_.velocity_x;
    const bool is_stalled =
        speed != 0 && velocity / std::clamp(speed, -2 * kFloorSpeedMin, 2 * kFloorSpeedMin) < 0.1;
    // The steps of an unexpected delay did not run under this drive.
    const uint64_t expected_step_count = std::min(step_count, 2 * drive.period_ticks);
    stalled_step_count_ = is_stalled ? stalled_step_count_ + expected_step_count : 0;
    stalled_period_ticks_ = is_stalled ? std::max(stalled_period_ticks_, period_ticks) : 0;
    drive.speeds == Speeds{} ? check_brake() : estimate_friction(drive);
  }
  check_friction_progress(step_count);
  const double speed_limit = kFloorSpeedMin / (request_.is_turn ? kHalfTrackM : 1);
  const double timeout_s =
      kTimeoutBaseS + kTimeoutPeriodCount * static_cast<double>(period_ticks) * kStepS +
      3 * (std::abs(request_.amount) + coasted_amount_) / std::min(request_.speed, speed_limit);
  // A single reading may show a rover that is still reversing.
  const uint64_t stalled_step_count_max = std::max(kStalledStepCountMax, 4 * stalled_period_ticks_);
  is_blocked_ = is_blocked_ || stalled_step_count_ > stalled_step_count_max ||
                static_cast<double>(driven_step_count_) * kStepS > timeout_s;
}

void RoverMotion::estimate_friction(const Drive& drive) {
  const double speed = std::abs(drive.speeds.forward);
  const double velocity = drive.speeds.forward < 0 ? -state_.velocity_x : state_.velocity_x;
  // A rover that is still reversing shows nothing, and a faster one that is held has an obstacle.
  if (is_friction_ignored_ || speed == 0 || velocity < -0.1 * speed ||
      (drive.friction_speed == 0 && (speed > kFrictionSpeedMax || velocity > speed / 2))) {
    return;
  }
  // At rest, the loss is only known to be at least the commanded speed.
  const double factor = velocity < 0.1 * speed ? 2 : 1;
  friction_speed_ =
      std::clamp(factor * (speed + drive.friction_speed - velocity), 0.0, kFrictionSpeedMax);
}

void RoverMotion::check_brake() {
  if (!target_ || has_brake_held_) {
    return;
  }
  has_brake_held_ = std::abs(state_.velocity_x) * kStepS <= get_distance_tolerance() / 4;
  if (!has_brake_held_ && friction_speed_ > 0 && ++failed_brake_count_ == kFailedBrakeCountMax) {
    is_friction_ignored_ = true;
    friction_speed_ = 0;
  }
}

void RoverMotion::check_friction_progress(uint64_t step_count) {
  if (friction_speed_ == 0) {
    return;
  }
  const double distance = std::abs(state_.x);
  if (!closest_distance_ || distance < *closest_distance_ - get_distance_tolerance() / 4) {
    closest_distance_ = distance;
    step_count_without_progress_ = 0;
    return;
  }
  step_count_without_progress_ += step_count;
  if (step_count_without_progress_ > std::max(kStalledStepCountMax, 8 * get_period_ticks())) {
    is_friction_ignored_ = true;
    friction_speed_ = 0;
  }
}

bool RoverMotion::is_at_rest() const {
  return std::hypot(state_.velocity_x, state_.velocity_y) * kStepS <=
             get_distance_tolerance() / 4 &&
         std::abs(state_.angular_velocity) * kStepS <= get_angle_tolerance() / 4;
}

bool RoverMotion::is_at_target() const {
  // Twice the tolerances are promised, also after the rover's last creep.
  constexpr double kToleranceFactor = 1.75;
  return std::hypot(state_.x, state_.y) <= kToleranceFactor * get_distance_tolerance() &&
         std::abs(state_.angle) <= kToleranceFactor * get_angle_tolerance();
}

RoverMotion::Speeds RoverMotion::compute_speeds(const Speeds& present_speeds) const {
  constexpr double kAngularAccelerationMax = kAccelerationMax / kHalfTrackM;
  const double period_s = static_cast<double>(get_period_ticks()) * kStepS;
  const double delay_s = static_cast<double>(delay_ticks_ - 1) * kStepS;
  const double travel =
      predict_travel(state_.velocity_x, present_speeds.forward, kAccelerationMax, delay_s);
  const double rotation = predict_travel(state_.angular_velocity, present_speeds.turn,
                                         kAngularAccelerationMax, delay_s);
  Speeds speeds;
  double steering_angle = 0;
  if (const double remainder = -state_.x - travel; std::abs(remainder) > get_distance_tolerance()) {
    speeds.forward = compute_speed(remainder, request_.speed, kAccelerationMax, period_s);
    const double offset = state_.y + travel * std::sin(state_.angle + rotation / 2);
    if (std::abs(offset) > kLineDeadBandM) {
      if (std::abs(offset) > get_distance_tolerance() &&
          std::abs(offset) < kSteeringAngleMax * std::abs(remainder)) {
        // The rover slows down, so that it regains its line before the target.
        const double speed_max = std::abs(remainder) / (2 * kLookaheadPeriodCount * period_s);
        speeds.forward = std::clamp(speeds.forward, -speed_max, speed_max);
      }
      const double lookahead =
          std::max(std::min(kLookaheadMinM, std::abs(remainder) / 2),
                   kLookaheadPeriodCount * period_s * std::abs(speeds.forward));
      steering_angle = std::clamp(-offset / std::copysign(lookahead, remainder), -kSteeringAngleMax,
                                  kSteeringAngleMax);
    }
  }
  const double remainder = steering_angle - state_.angle - rotation;
  if (speeds.forward != 0 || std::abs(remainder) > get_angle_tolerance()) {
    speeds.turn = compute_speed(remainder, request_.is_turn ? request_.speed : kSteeringRateMax,
                                kAngularAccelerationMax, period_s);
  }
  const double forward_max =
      to_double(physics::kWheelSpeedMax) - std::abs(speeds.turn) * kHalfTrackM;
  speeds.forward = std::clamp(speeds.forward, -forward_max, forward_max);
  return speeds;
}

double RoverMotion::get_heading(const protocol::RoverState& reading) const {
  return unwrap_angle(reading.angle, view_heading_.value_or(0));
}

uint64_t RoverMotion::get_period_ticks() const {
  return std::max(kPeriodTicksMin, delay_ticks_);
}

double RoverMotion::get_distance_tolerance() const {
  return std::clamp(0.004 * std::abs(request_.amount), 0.0001, 0.003);
}

double RoverMotion::get_angle_tolerance() const {
  return request_.is_turn
             ? std::clamp(0.004 * std::abs(request_.amount), 0.01 * kDegree, 0.1 * kDegree)
             : 0.1 * kDegree;
}

world::DriveCommand RoverMotion::make_drive(const Speeds& speeds) {
  // If no further command arrives, the drive expires near the target.
  double remaining_ticks = kDurationTicks;
  if (speeds != Speeds{}) {
    remaining_ticks =
        std::abs(speeds.forward != 0 ? state_.x / speeds.forward : state_.angle / speeds.turn) /
        kStepS;
  }
  const double duration_ticks =
      std::min<double>(std::max(std::min(remaining_ticks, kDurationTicks),
                                2 * static_cast<double>(get_period_ticks())),
                       world::kHoldTicksMax);
  // Only a slow drive is compensated, so that no wheel exceeds its limit.
  const double friction_speed =
      speeds.forward != 0 && std::abs(speeds.forward) <= kFloorSpeedMin ? friction_speed_ : 0;
  const double forward = speeds.forward + std::copysign(friction_speed, speeds.forward);
  drive_ = {.sent_tick = tick_,
            .sent_step_count = step_count_,
            .period_ticks = get_period_ticks(),
            .speeds = speeds,
            .duration_ticks = static_cast<uint8_t>(std::ceil(duration_ticks)),
            .friction_speed = friction_speed};
  return {.left_speed = physics::to_fixed(forward - speeds.turn * kHalfTrackM),
          .right_speed = physics::to_fixed(forward + speeds.turn * kHalfTrackM),
          .duration_ticks = drive_->duration_ticks};
}

}  // namespace tickarena::binding
