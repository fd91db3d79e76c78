#include "simulation/scene/scene_builder.hpp"

#include <numbers>

namespace tickarena::scene {

using physics::to_fixed;

physics::Shape make_box_shape(double half_width, double half_height) {
  return physics::make_box(to_fixed(half_width), to_fixed(half_height));
}

physics::Shape make_circle_shape(double radius) {
  return physics::make_circle(to_fixed(radius));
}

void SceneBuilder::make_top_down(double half_extent) {
  scene_.settings = {.linear_damping = to_fixed(2), .angular_damping = to_fixed(2)};
  scene_.starts_asleep = true;
  enclose_area({-half_extent, -half_extent}, {half_extent, half_extent});
}

void SceneBuilder::make_side_view(double half_width, double height) {
  scene_.settings = {.gravity = to_fixed(0, -10)};
  enclose_area({-half_width, 0}, {half_width, height});
}

void SceneBuilder::enclose_area(Point minimum, Point maximum) {
  constexpr double kRoverMargin = 0.6;
  scene_.bounds = {to_fixed(minimum.x, minimum.y), to_fixed(maximum.x, maximum.y)};
  scene_.rovers.area = {to_fixed(minimum.x + kRoverMargin, minimum.y + kRoverMargin),
                        to_fixed(maximum.x - kRoverMargin, maximum.y - kRoverMargin)};
  constexpr double kHalfThickness = kWallThickness / 2;
  const Point center{(minimum.x + maximum.x) / 2, (minimum.y + maximum.y) / 2};
  const double half_width = maximum.x - center.x + kWallThickness;
  const double half_height = maximum.y - center.y + kWallThickness;
  add_wall({center.x, minimum.y - kHalfThickness}, half_width, kHalfThickness);
  add_wall({center.x, maximum.y + kHalfThickness}, half_width, kHalfThickness);
  add_wall({minimum.x - kHalfThickness, center.y}, kHalfThickness, half_height);
  add_wall({maximum.x + kHalfThickness, center.y}, kHalfThickness, half_height);
}

BodyId SceneBuilder::add_body(const physics::Shape& shape, Point position, double angle,
                              physics::BodyType type) {
  scene_.bodies.push_back({.type = type,
                           .shape = shape,
                           .position = to_fixed(position.x, position.y),
                           .angle = physics::to_angle(angle)});
  return {static_cast<uint32_t>(scene_.bodies.size())};
}

BodyId SceneBuilder::add_wall(Point position, double half_width, double half_height, double angle) {
  return add_body(make_box_shape(half_width, half_height), position, angle,
                  physics::BodyType::kStatic);
}

BodyId SceneBuilder::add_random_object(Point position, double jitter, bool is_rotated) {
  const double half_size = draw_between(0.15, 0.4);
  const bool is_crate = random_.draw_below(2) == 0;
  position.x += draw_between(-jitter, jitter);
  position.y += draw_between(-jitter, jitter);
  return add_body(is_crate ? make_box_shape(half_size, half_size) : make_circle_shape(half_size),
                  position, is_rotated ? draw_angle() : 0);
}

physics::JointDefinition& SceneBuilder::add_joint(physics::JointType type, BodyId body_a,
                                                  Point anchor_a, BodyId body_b, Point anchor_b) {
  scene_.joints.push_back({.type = type,
                           .body_a = body_a,
                           .body_b = body_b,
                           .anchor_a = to_fixed(anchor_a.x, anchor_a.y),
                           .anchor_b = to_fixed(anchor_b.x, anchor_b.y)});
  return scene_.joints.back();
}

void SceneBuilder::add_rover_start(Point position, double angle) {
  scene_.rovers.start_poses.push_back({to_fixed(position.x, position.y), physics::to_angle(angle)});
}

void SceneBuilder::shuffle_rover_starts() {
  // std::shuffle() gives different orders in different standard libraries.
  std::vector<world::StartPose>& poses = scene_.rovers.start_poses;
  for (size_t count = poses.size(); count > 1; --count) {
    std::swap(poses[count - 1], poses[random_.draw_below(count)]);
  }
}

double SceneBuilder::draw_between(double minimum, double maximum) {
  return minimum + (maximum - minimum) * random_.draw_fraction();
}

double SceneBuilder::draw_angle() {
  return draw_between(-std::numbers::pi, std::numbers::pi);
}

}  // namespace tickarena::scene
