#include "client/binding/rover_motion.hpp"

#include <algorithm>
#include <cmath>

#include "base/time.hpp"
#include "simulation/formats/units.hpp"
#include "simulation/world/scene.hpp"

namespace tickarena::binding {
namespace {

using physics::kRadiansPerTurn;
using physics::to_double;

constexpr double kStepS = 1.0 / kTicksPerSecond;
constexpr double kHalfTrackM = to_double(world::kRoverDefinition.shape.half_extents.y);
/// 20 commands per second, of the 30 that a participant may send.
constexpr uint64_t kPeriodTicksMin = 3;
/// A command aims to cover the remainder in this many periods, so one late period is harmless.
constexpr double kHorizonPeriodCount = 1.6;
/// A third of the wheels' traction.
constexpr double kDecelerationMax = 8;
/// A rover whose client disappears stops driving after this time.
constexpr double kDurationTicksMax = 60;
/// Without readings, a repeated brake reveals whether the rover still exists.
constexpr uint64_t kReadingTimeoutTicks = 30;
constexpr uint64_t kStalledStepCountMax = 45;
/// Ends a motion that other bodies keep disturbing: this time plus thrice its nominal duration.
constexpr double kTimeoutBaseS = 10;
/// A rover that moves faster was returned to its start.
constexpr double kStepLengthMaxM = 0.3;

double get_rotation(const protocol::RoverState& from, const protocol::RoverState& to) {
  return std::remainder(physics::to_radians(to.angle - from.angle), kRadiansPerTurn);
}

}  // namespace

std::optional<world::DriveCommand> RoverMotion::update_motion(Tick tick, uint64_t step_count,
                                                              const protocol::RoverState* reading) {
  step_count_ = step_count;
  if (!drive_) {
    return make_drive(tick, 0, 0);
  }
  const bool shows_drive =
      reading != nullptr && drive_->applied_tick && reading->tick >= *drive_->applied_tick;
  if (shows_drive && !start_) {
    start_ = reading_ = *reading;
    reading_step_count_ = step_count;
    if (request_.is_heading) {
      request_.amount =
          std::remainder(request_.amount - physics::to_radians(reading->angle), kRadiansPerTurn);
    }
    add_reading(*reading, 0);
  } else if (start_ && reading != nullptr && reading->tick > reading_.tick) {
    add_reading(*reading, step_count - reading_step_count_);
    reading_step_count_ = step_count;
  }
  const uint64_t period_ticks = std::max(kPeriodTicksMin, delay_ticks_);
  const bool is_due =
      tick.value >= drive_->sent_tick.value + period_ticks && step_count != drive_->sent_step_count;
  if (end_status_ || drive_->is_in_flight || !is_due) {
    return std::nullopt;
  }
  if (!shows_drive && (drive_->applied_tick || !start_ || reading == nullptr)) {
    return tick.value >= drive_->sent_tick.value + kReadingTimeoutTicks
               ? std::optional(make_drive(tick, 0, 0))
               : std::nullopt;
  }
  const double period_s = static_cast<double>(period_ticks) * kStepS;
  if (shows_drive) {
    detect_obstacle(*drive_, period_ticks);
  }
  const bool is_braked = shows_drive && drive_->speed == 0;
  const bool has_arrived = std::abs(request_.amount - progress_) <= 2 * get_tolerance() &&
                           std::abs(velocity_) * kStepS <= get_tolerance() / 4;
  if (is_braked && (has_arrived || is_blocked_)) {
    end_status_ = has_arrived ? "ok" : "blocked";
    return std::nullopt;
  }
  return make_drive(tick, is_blocked_ ? 0 : compute_speed(period_s), period_s);
}

void RoverMotion::on_drive_applied(Tick tick) {
  if (drive_) {
    drive_->is_in_flight = false;
    drive_->applied_tick = tick;
    // One long delay, such as a failover, must not slow the next command by as much.
    delay_ticks_ = std::clamp<uint64_t>(tick.value - drive_->sent_tick.value, 1, 30);
  }
}

void RoverMotion::on_drive_refused() {
  if (drive_) {
    drive_->is_in_flight = false;
  }
}

void RoverMotion::add_reading(const protocol::RoverState& reading, uint64_t new_step_count) {
  const protocol::RoverState start = start_.value_or(reading);
  const auto tick_count = static_cast<double>(reading.tick.value - reading_.tick.value);
  const double step_length = std::hypot(to_double(reading.x) - to_double(reading_.x),
                                        to_double(reading.y) - to_double(reading_.y));
  if (reading.rover_id != start.rover_id || step_length > kStepLengthMaxM * tick_count) {
    end_status_ = "interrupted";
    return;
  }
  if (request_.is_turn) {
    // Across lost readings, the rover may have turned by more than half a turn.
    const double expected_rotation =
        velocity_ * kStepS * std::min(static_cast<double>(new_step_count), kDurationTicksMax / 2);
    progress_ +=
        expected_rotation +
        std::remainder(get_rotation(reading_, reading) - expected_rotation, kRadiansPerTurn);
    velocity_ = to_double(reading.angular_velocity);
  } else {
    const double heading = physics::to_radians(start.angle);
    const auto project = [&](double x, double y) {
      return x * std::cos(heading) + y * std::sin(heading);
    };
    progress_ = project(to_double(reading.x) - to_double(start.x),
                        to_double(reading.y) - to_double(start.y));
    velocity_ = project(to_double(reading.velocity_x), to_double(reading.velocity_y));
  }
  reading_ = reading;
}

void RoverMotion::detect_obstacle(const Drive& drive, uint64_t period_ticks) {
  // In an outage the command expires, so the rover's velocity says nothing about obstacles.
  if (step_count_ - drive.sent_step_count >= delay_ticks_ + drive.duration_ticks) {
    return;
  }
  const bool is_stalled = drive.speed != 0 && velocity_ / drive.speed < 0.1;
  stalled_step_count_ = is_stalled ? stalled_step_count_ + period_ticks : 0;
  driven_step_count_ += period_ticks;
  const double timeout_s = kTimeoutBaseS + 3 * std::abs(request_.amount) / request_.speed;
  is_blocked_ = is_blocked_ || stalled_step_count_ > kStalledStepCountMax ||
                static_cast<double>(driven_step_count_) * kStepS > timeout_s;
}

double RoverMotion::compute_speed(double period_s) const {
  // The present velocity continues until the next command is applied.
  const double remainder =
      request_.amount - progress_ - velocity_ * kStepS * static_cast<double>(delay_ticks_ - 1);
  if (std::abs(remainder) <= get_tolerance()) {
    return 0;
  }
  const double deceleration = kDecelerationMax / (request_.is_turn ? kHalfTrackM : 1);
  return std::copysign(
      std::min({request_.speed, std::abs(remainder) / (kHorizonPeriodCount * period_s),
                std::sqrt(2 * deceleration * std::abs(remainder))}),
      remainder);
}

double RoverMotion::get_tolerance() const {
  constexpr double kDegree = kRadiansPerTurn / 360;
  const double tolerance = 0.004 * std::abs(request_.amount);
  return request_.is_turn ? std::clamp(tolerance, 0.01 * kDegree, 0.1 * kDegree)
                          : std::clamp(tolerance, 0.0001, 0.003);
}

world::DriveCommand RoverMotion::make_drive(Tick tick, double speed, double period_s) {
  double duration_ticks = kDurationTicksMax;
  double turn_rate = request_.is_turn ? speed : 0;
  if (speed != 0) {
    // If no further command arrives, the drive expires near the target.
    const double remaining_s = std::abs((request_.amount - progress_) / speed);
    duration_ticks = std::min(std::max(remaining_s, 2 * period_s) / kStepS, kDurationTicksMax);
    if (!request_.is_turn && start_) {
      turn_rate = std::clamp(get_rotation(reading_, *start_) / (4 * period_s), -1.0, 1.0);
    }
  }
  const double forward_speed = request_.is_turn ? 0 : speed;
  drive_ = {.sent_tick = tick,
            .sent_step_count = step_count_,
            .speed = speed,
            .duration_ticks = static_cast<uint8_t>(std::ceil(duration_ticks))};
  return {.left_speed = physics::to_fixed(forward_speed - turn_rate * kHalfTrackM),
          .right_speed = physics::to_fixed(forward_speed + turn_rate * kHalfTrackM),
          .duration_ticks = drive_->duration_ticks};
}

}  // namespace tickarena::binding
