#include "bench/rover_pilot.hpp"

#include <algorithm>
#include <cmath>
#include <numeric>
#include <utility>

namespace tickarena::bench {
namespace {

using physics::kRadiansPerTurn;

constexpr double kRoverMass = 10.8;
constexpr double kRoverInertia = 1.053;
constexpr double kFloorDamping = 2;
constexpr double kForceMax = 300;
constexpr double kTorqueMax = 50;
/// The controller's bandwidth in 1/s, which must stay well below the command rate to be stable.
constexpr double kGainMax = 6;
constexpr double kGainPerCommandRate = 0.3;
/// The width of the heading's random step, in radians, at 30 commands per second.
constexpr double kHeadingStep = 0.3;
/// A wandering rover this close to the bounds turns toward the center.
constexpr double kTurnMargin = 2;
constexpr double kSpawnDistance = 1.2;

double to_meters(int32_t length) {
  return static_cast<double>(length) / view::kUnitsPerMeter;
}

physics::Force to_clamped_force(double value, double limit) {
  return physics::to_force(std::clamp(value, -limit, limit));
}

}  // namespace

RoverPilot::RoverPilot(const ArenaGroup& group, double commands_per_s, uint64_t seed)
    : group_(group),
      commands_per_s_(commands_per_s),
      random_(seed),
      speed_(2 + 2 * random_.draw_fraction()),
      heading_(group.steering == Steering::kWander ? kRadiansPerTurn * random_.draw_fraction()
                                                   : 0) {}

world::Command RoverPilot::make_command(const view::View* view) {
  if (view != nullptr) {
    observe_rover(*view);
  }
  const CommandKind kind = make_feasible(draw_command_kind());
  if (kind == CommandKind::kForce) {
    return make_force_command();
  }
  if (kind == CommandKind::kSpawn) {
    return make_spawn_command();
  }
  if (kind == CommandKind::kJoint) {
    const BodyId other = owned_bodies_.size() > 1 ? owned_bodies_.end()[-2] : world::kOwnRover;
    return world::JointCommand{{.body_a = other, .body_b = owned_bodies_.back()}};
  }
  const BodyId oldest = owned_bodies_.front();
  owned_bodies_.pop_front();
  return world::RemoveBodyCommand{oldest};
}

void RoverPilot::add_result(uint8_t command_type, const view::CommandResult& result) {
  if (result.status != 0) {
    return;
  }
  if (command_type == world::ClaimRoverCommand::kType) {
    rover_id_ = {result.value};
  } else if (command_type == world::SpawnCommand::kType) {
    owned_bodies_.push_back({result.value});
  }
}

void RoverPilot::observe_rover(const view::View& view) {
  const Tick tick = view.get_header().tick;
  const std::optional<view::Pose> pose = view.find_pose(rover_id_);
  if (!pose || observed_tick_ == tick) {
    return;
  }
  const Motion previous = std::exchange(
      pose_, {to_meters(pose->x), to_meters(pose->y), physics::to_radians(pose->angle)});
  if (observed_tick_) {
    const double rate = kTicksPerSecond / static_cast<double>(tick.value - observed_tick_->value);
    velocity_ = {(pose_.x - previous.x) * rate, (pose_.y - previous.y) * rate,
                 std::remainder(pose_.angle - previous.angle, kRadiansPerTurn) * rate};
  }
  observed_tick_ = tick;
  const view::ArenaProperties& properties = view.get_properties();
  bounds_min_ = {to_meters(properties.bounds_min.x), to_meters(properties.bounds_min.y)};
  bounds_max_ = {to_meters(properties.bounds_max.x), to_meters(properties.bounds_max.y)};
}

double RoverPilot::choose_heading() {
  heading_ += kHeadingStep * std::sqrt(30 / commands_per_s_) * (random_.draw_fraction() - 0.5);
  const double center_bearing = std::atan2((bounds_min_.y + bounds_max_.y) / 2 - pose_.y,
                                           (bounds_min_.x + bounds_max_.x) / 2 - pose_.x);
  if (group_.steering == Steering::kConverge) {
    heading_ = std::clamp(heading_, -1.0, 1.0);
    return center_bearing + heading_;
  }
  if (observed_tick_ &&
      std::min({pose_.x - bounds_min_.x, bounds_max_.x - pose_.x, pose_.y - bounds_min_.y,
                bounds_max_.y - pose_.y}) < kTurnMargin) {
    heading_ = center_bearing;
  }
  return heading_;
}

world::ForceCommand RoverPilot::make_force_command() {
  if (group_.steering == Steering::kIdle) {
    return {};
  }
  const double heading = choose_heading();
  const double gain = std::min(kGainMax, kGainPerCommandRate * commands_per_s_);
  const auto compute_force = [&](double target_velocity, double velocity) {
    return to_clamped_force(
        kRoverMass * (kFloorDamping * target_velocity + gain * (target_velocity - velocity)),
        kForceMax);
  };
  const double angle_error = std::remainder(heading - pose_.angle, kRadiansPerTurn);
  // A force is held across several intervals, because arrivals vary and other commands intervene.
  const double hold_ticks = std::ceil(4 * kTicksPerSecond / commands_per_s_);
  return {
      .force = {compute_force(speed_ * std::cos(heading), velocity_.x),
                compute_force(speed_ * std::sin(heading), velocity_.y)},
      .torque = to_clamped_force(kRoverInertia * gain * (gain * angle_error - velocity_.angle),
                                 kTorqueMax),
      .duration_ticks = static_cast<uint8_t>(std::min<double>(hold_ticks, world::kHoldTicksMax))};
}

world::SpawnCommand RoverPilot::make_spawn_command() {
  const physics::Fixed half_size = physics::to_fixed(0.15 + 0.25 * random_.draw_fraction());
  const double bearing = kRadiansPerTurn * random_.draw_fraction();
  const auto keep_inside = [](double coordinate, double minimum, double maximum) {
    return std::max(std::min(coordinate, maximum - 1), minimum + 1);
  };
  const double x = pose_.x + kSpawnDistance * std::cos(bearing);
  const double y = pose_.y + kSpawnDistance * std::sin(bearing);
  return {{.shape = random_.draw_below(2) == 0 ? physics::make_circle(half_size)
                                               : physics::make_box(half_size, half_size),
           .position = physics::to_fixed(keep_inside(x, bounds_min_.x, bounds_max_.x),
                                         keep_inside(y, bounds_min_.y, bounds_max_.y))}};
}

CommandKind RoverPilot::make_feasible(CommandKind kind) {
  if (kind == CommandKind::kSpawn && !owned_bodies_.empty() && !deferred_kinds_.empty()) {
    kind = deferred_kinds_.back();
    deferred_kinds_.pop_back();
  } else if (kind > CommandKind::kSpawn && owned_bodies_.empty()) {
    deferred_kinds_.push_back(std::exchange(kind, CommandKind::kSpawn));
  }
  return kind;
}

CommandKind RoverPilot::draw_command_kind() {
  const auto& weights = group_.command_mix;
  double point = random_.draw_fraction() * std::reduce(weights.begin(), weights.end());
  uint8_t kind = 0;
  while (kind + 1U < weights.size() && (point -= weights[kind]) >= 0) {
    ++kind;
  }
  return CommandKind{kind};
}

}  // namespace tickarena::bench
