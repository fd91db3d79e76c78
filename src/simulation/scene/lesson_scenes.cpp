#include <cmath>
#include <numbers>

#include "simulation/scene/templates.hpp"

namespace tickarena::scene {
namespace {

using physics::JointType;
using physics::to_fixed;
using std::numbers::pi;

Point offset_polar(Point center, double radius, double angle) {
  return {center.x + radius * std::cos(angle), center.y + radius * std::sin(angle)};
}

physics::Shape make_regular_polygon(uint8_t vertex_count, double radius) {
  physics::Shape shape{.type = physics::ShapeType::kPolygon, .vertex_count = vertex_count};
  for (uint32_t index = 0; index < vertex_count; ++index) {
    const Point vertex = offset_polar({}, radius, 2 * pi * index / vertex_count);
    shape.vertices[index] = to_fixed(vertex.x, vertex.y);
  }
  return shape;
}

/// Adds a triangle of bodies whose tip is at `tip` and whose rows follow toward higher y.
void add_rack(const physics::Shape& shape, Point tip, uint32_t row_count, Point pitch,
              double restitution, SceneBuilder& builder) {
  for (uint32_t row = 0; row < row_count; ++row) {
    for (uint32_t column = 0; column <= row; ++column) {
      const BodyId id =
          builder.add_body(shape, {tip.x + pitch.x * (column - row / 2.0), tip.y + pitch.y * row});
      builder.get_body(id).restitution = to_fixed(restitution);
    }
  }
}

void add_turnstile(Point center, SceneBuilder& builder) {
  const BodyId post =
      builder.add_body(make_circle_shape(0.3), center, 0, physics::BodyType::kStatic);
  const BodyId bar = builder.add_body(make_box_shape(2.2, 0.14), center, pi / 6);
  builder.add_joint(JointType::kRevolute, post, {}, bar, {});
}

/// Adds a chain from a post at `start` toward `direction`, which ends in a large ball.
void add_tethered_ball(Point start, double direction, SceneBuilder& builder) {
  constexpr uint32_t kLinkCount = 7;
  constexpr double kLinkPitch = 0.6;
  constexpr double kBallRadius = 0.7;
  BodyId previous =
      builder.add_body(make_circle_shape(0.25), start, direction, physics::BodyType::kStatic);
  Point previous_anchor;
  for (uint32_t index = 0; index < kLinkCount; ++index) {
    const BodyId link =
        builder.add_body(make_box_shape(0.27, 0.1),
                         offset_polar(start, kLinkPitch * (index + 0.5), direction), direction);
    builder.get_body(link).density = to_fixed(15);
    builder.add_joint(JointType::kRevolute, previous, previous_anchor, link, {-kLinkPitch / 2, 0});
    previous = link;
    previous_anchor = {kLinkPitch / 2, 0};
  }
  const BodyId ball = builder.add_body(
      make_circle_shape(kBallRadius),
      offset_polar(start, kLinkPitch * kLinkCount + kBallRadius, direction), direction);
  builder.get_body(ball).density = to_fixed(2);
  builder.add_joint(JointType::kRevolute, previous, previous_anchor, ball, {-kBallRadius, 0});
}

/// Hangs a ball from `pivot`, deflected by `angle`, and returns the ball.
BodyId add_pendulum(BodyId support, Point pivot, double length, double angle,
                    SceneBuilder& builder) {
  const physics::Vector2 origin = builder.get_body(support).position;
  const Point anchor{pivot.x - physics::to_double(origin.x),
                     pivot.y - physics::to_double(origin.y)};
  const BodyId ball =
      builder.add_body(make_circle_shape(0.3), offset_polar(pivot, length, angle - pi / 2));
  builder.add_joint(JointType::kDistance, support, anchor, ball, {});
  return ball;
}

}  // namespace

void generate_demo(SceneSize /*size*/, SceneBuilder& builder) {
  constexpr double kHalfExtent = 14;
  builder.make_top_down(kHalfExtent);
  // The first rovers face the heap of crates; later ones line up outward and behind them.
  for (uint32_t index = 0; index < 33; ++index) {
    const uint32_t row = index / 11;
    const uint32_t distance = (index % 11 + 1) / 2;
    builder.add_rover_start({1.5 * distance * (index % 11 % 2 == 0 ? -1 : 1), -6.0 - 1.8 * row},
                            pi / 2);
  }
  for (uint32_t row = 0; row < 8; ++row) {
    const uint32_t column_count = 11 - row;
    for (uint32_t column = 0; column < column_count; ++column) {
      builder.add_body(make_box_shape(0.33, 0.33),
                       {0.72 * (column - (column_count - 1) / 2.0), -3 + 0.72 * row});
    }
  }
  add_rack(make_circle_shape(0.32), {0, 6.5}, 6, {0.7, 0.61}, 0.7, builder);
  for (const double side : {-1.0, 1.0}) {
    add_turnstile({9 * side, -1}, builder);
    add_tethered_ball({11.5 * side, 11}, -pi / 2 - side * pi / 4, builder);
    builder.add_wall({(kHalfExtent - 1) * side, 1 - kHalfExtent}, 1.8, 0.25, side * pi / 4);
    for (uint8_t index = 0; index < 4; ++index) {
      builder.add_body(make_regular_polygon(3 + index, 0.55), {11.5 * side, -9.5 + 1.5 * index},
                       builder.draw_angle());
    }
  }
}

void generate_pendulums(SceneSize /*size*/, SceneBuilder& builder) {
  constexpr double kPivotHeight = 11.5;
  builder.make_side_view(15, 14);
  builder.get_scene().rovers.area.maximum.y = to_fixed(3);
  for (uint32_t index = 0; index < 18; ++index) {
    builder.add_rover_start({-13.6 + 1.6 * (index * 7 % 18), 0.6}, 0);
  }
  const BodyId beam = builder.add_wall({0, kPivotHeight + 0.2}, 14, 0.2);
  // Lengths of 1 m, 2 m and 4 m, whose periods are in the ratio 1 : sqrt(2) : 2.
  add_pendulum(beam, {-12.5, kPivotHeight}, 1, 0.3, builder);
  add_pendulum(beam, {-10.5, kPivotHeight}, 2, 0.3, builder);
  add_pendulum(beam, {-7.5, kPivotHeight}, 4, 0.3, builder);
  // Newton's cradle.
  for (uint32_t index = 0; index < 5; ++index) {
    const BodyId ball =
        add_pendulum(beam, {-2 + 0.63 * index, kPivotHeight}, 4, index == 0 ? -0.6 : 0, builder);
    builder.get_body(ball).restitution = to_fixed(1);
    builder.get_body(ball).friction = 0;
  }
  // A mass on a spring.
  const BodyId mass = builder.add_body(make_box_shape(0.4, 0.4), {4.5, kPivotHeight - 3});
  physics::JointDefinition& spring =
      builder.add_joint(JointType::kSpring, beam, {4.5, -0.2}, mass, {});
  spring.frequency = to_fixed(0.5);
  spring.damping_ratio = 0;
  // A double pendulum.
  const BodyId upper = add_pendulum(beam, {10, kPivotHeight}, 2, 1.2, builder);
  add_pendulum(upper, offset_polar({10, kPivotHeight}, 2, 1.2 - pi / 2), 2, 1.2, builder);
}

}  // namespace tickarena::scene
