#include "random_scene.hpp"

namespace tickarena::physics {
namespace {

/// The smallest box fits into a circle of this radius.
constexpr double kRadiusMin = 0.072;
constexpr double kHalfSizeMin = 0.0505;

Vector2 to_vector(Point point) {
  return to_fixed(point.real(), point.imag());
}

Settings draw_settings(Trial& trial) {
  switch (trial.draw_index("environment", 7)) {
    case 0:
      return kEmptySpace;
    case 1:
      return {.linear_damping = to_fixed(trial.draw_magnitude("linear_damping", 0.1, 30)),
              .angular_damping = to_fixed(trial.draw_magnitude("angular_damping", 0.1, 30))};
    case 2:
      return {.gravity = to_fixed(0, -trial.draw_magnitude("gravity", 1, 100)),
              .linear_damping = to_fixed(0.5 * trial.draw_index("has_damping", 2))};
    case 3:
    case 4:
      return kSideView;
    default:
      return kTopDown;
  }
}

}  // namespace

RandomScene::RandomScene(Trial& trial, int body_count_max)
    : world(draw_settings(trial)),
      trial_(trial),
      random_(trial.draw_index("layout", 1 << 30)),
      body_count_(static_cast<int>(trial.draw_magnitude("body_count", 1, body_count_max + 1))),
      row_count_(body_count_ <= 60 && trial.draw_index("is_grid", 4) == 0
                     ? 1
                     : static_cast<int>(std::sqrt(body_count_))) {
  const int column_count = (body_count_ + row_count_ - 1) / row_count_;
  // Small bodies are the most likely to pass through each other.
  const bool is_large = random_.draw_below(8) == 0;
  radius_max_ = trial.draw_magnitude("radius_max", kRadiusMin,
                                     is_large ? std::min(10.0, 100.0 / column_count) : 0.5);
  radius_min_ = random_.draw_below(3) == 0 ? radius_max_ : draw_magnitude(kRadiusMin, radius_max_);
  launch_radius_ = std::min(10.0, std::max(0.6, radius_max_) * draw_magnitude(1, 3));
  pitch_ = 2 * radius_max_ + trial.draw_magnitude("gap", 0.0001, 0.1);
  side_length_ = 2 * launch_radius_ + pitch_ * column_count + draw_uniform(0.1, 3);
  const double launch_height =
      std::clamp(pitch_ * row_count_ / 2, launch_radius_ + 0.01, side_length_ - launch_radius_);
  launch_position_ = {launch_radius_ + 0.01, launch_height};
  const double density_ratio = trial.draw_magnitude("density_ratio", 1, 9000);
  density_min_ = draw_magnitude(0.11, 1000 / density_ratio);
  density_max_ =
      trial.draw_index("has_densities", 2) == 1 ? density_min_ * density_ratio : density_min_;
  const int restitution_kind = trial.draw_index("restitution_kind", 4);
  restitution_ = restitution_kind == 3 ? -1 : restitution_kind == 2 ? trial.draw_restitution() : 0;
  is_asleep_ = world.engine.get_settings().gravity == Vector2{} && restitution_kind % 2 == 1;
}

void RandomScene::make_bodies_uniform() {
  radius_min_ = radius_max_;
  density_min_ = density_max_;
  restitution_ = 0;
}

double RandomScene::draw_uniform(double minimum, double maximum) {
  return minimum + (maximum - minimum) * random_.draw_fraction();
}

double RandomScene::draw_magnitude(double minimum, double maximum) {
  return minimum * std::pow(maximum / minimum, random_.draw_fraction());
}

Shape RandomScene::draw_shape(double radius) {
  const uint64_t kind = random_.draw_below(5);
  const double half_side = radius / std::numbers::sqrt2;
  if (kind < 2) {
    const double half_height = kind == 0 ? half_side : draw_magnitude(kHalfSizeMin, half_side);
    return make_crate(std::sqrt(radius * radius - half_height * half_height), half_height);
  }
  if (kind == 2) {
    // A stretched regular polygon has its centroid at the origin.
    Shape shape{.type = ShapeType::kPolygon,
                .vertex_count = static_cast<uint8_t>(random_.draw_between(3, 8))};
    const double aspect_ratio = draw_uniform(0.4, 1);
    for (uint32_t index = 0; index < shape.vertex_count; ++index) {
      const Point vertex = std::polar(radius, kRadiansPerTurn * index / shape.vertex_count);
      shape.vertices[index] = to_fixed(vertex.real(), aspect_ratio * vertex.imag());
    }
    if (validate_body({.shape = shape})) {
      return shape;
    }
  }
  return make_ball(kind == 3 ? radius : half_side);
}

BodyDefinition RandomScene::draw_body(Point position, double radius) {
  return {.shape = draw_shape(radius),
          .position = to_vector(position),
          .angle = random_.draw_below(2) == 0 ? 0 : static_cast<Angle>(random_.draw()),
          .density = to_fixed(draw_magnitude(density_min_, density_max_)),
          .friction = to_fixed(std::max(0.0, draw_magnitude(0.08, 2.1) - 0.1)),
          .restitution = to_fixed(restitution_ >= 0 ? restitution_
                                                    : std::clamp(draw_uniform(-1, 1.2), 0.0, 1.0))};
}

std::optional<BodyIndex> RandomScene::add_separate_body(const BodyDefinition& definition,
                                                        double radius) {
  const Point position{to_double(definition.position.x), to_double(definition.position.y)};
  const auto [low, high] = std::minmax({position.real(), position.imag()});
  if (low < radius || high > side_length_ - radius ||
      std::abs(position - launch_position_) < radius + launch_radius_ ||
      std::ranges::any_of(occupied_circles_, [&](const auto& circle) {
        return std::abs(circle.first - position) < circle.second + radius;
      })) {
    return std::nullopt;
  }
  occupied_circles_.emplace_back(position, radius);
  return world.add_body(definition, is_asleep_);
}

void RandomScene::add_cluster(double speed_max) {
  const bool has_gravity = world.engine.get_settings().gravity != Vector2{};
  const double bottom = has_gravity ? 0 : launch_position_.imag() - pitch_ * row_count_ / 2;
  const double right = side_length_ - draw_uniform(0, 0.08);
  for (int index = 0; index < body_count_; ++index) {
    const int column = index / row_count_;
    const double radius = draw_magnitude(radius_min_, radius_max_);
    BodyDefinition body = draw_body(
        {right - pitch_ * (column + 0.5), bottom + pitch_ * (index % row_count_ + 0.5)}, radius);
    body.velocity = to_vector(std::polar(draw_uniform(0, speed_max), draw_uniform(0, 7)));
    body.angular_velocity = to_fixed(draw_uniform(-1, 1) * std::min(speed_max / radius, 100.0));
    add_separate_body(body, radius);
  }
}

void RandomScene::add_static_bodies() {
  const double half_width = draw_magnitude(kHalfSizeMin, 1);
  const double middle = side_length_ / 2;
  for (const double offset : {-half_width, side_length_ + half_width}) {
    world.add_wall(make_crate(half_width, middle), offset, middle);
    // These have a seam in the middle.
    for (const double sign : {-1, 1}) {
      world.add_wall(make_crate(middle / 2 + 1, half_width), middle + sign * (middle / 2 + 1),
                     offset);
    }
  }
  for (int count = trial_.draw_index("obstacle_count", 4); count > 0; --count) {
    const double radius = draw_magnitude(kRadiusMin, launch_radius_);
    BodyDefinition body =
        draw_body({draw_uniform(0, side_length_), draw_uniform(0, side_length_)}, radius);
    body.type = BodyType::kStatic;
    add_separate_body(body, radius);
  }
}

void RandomScene::add_random_joint(BodyIndex index_a, BodyIndex index_b, bool has_motor) {
  const Sample a = world.get_sample(index_a);
  const Sample b = world.get_sample(index_b);
  const Point offset{b.x - a.x, b.y - a.y};
  if (std::abs(offset) > to_double(kAnchorOffsetMax)) {
    return;
  }
  constexpr std::array kTypes{JointType::kDistance, JointType::kSpring,    JointType::kRevolute,
                              JointType::kRevolute, JointType::kPrismatic, JointType::kWeld};
  JointDefinition joint{.type = kTypes[random_.draw_below(kTypes.size())]};
  // The positions of the anchors on the line between the centers.
  double fraction_a = std::clamp(draw_uniform(-0.2, 1.2), 0.0, 1.0);
  double fraction_b = fraction_a;
  if (has_rest_length(joint.type)) {
    fraction_a = std::max(0.0, draw_uniform(-0.3, 0.3));
    fraction_b = 1 - fraction_a;
    joint.frequency = to_fixed(draw_magnitude(0.11, 30));
    joint.damping_ratio = to_fixed(std::max(0.0, draw_magnitude(0.003, 10) - 0.02));
  } else if (joint.type != JointType::kWeld) {
    joint.axis_angle = static_cast<Angle>(random_.draw());
    joint.has_limits = random_.draw_below(3) == 0;
    joint.lower_limit = to_fixed(-draw_magnitude(0.01, 3));
    joint.upper_limit = to_fixed(draw_magnitude(0.01, 3));
    // Without a speed, the motor is a brake.
    if (has_motor || random_.draw_below(4) == 0) {
      joint.motor_force_max = to_force(draw_magnitude(0.1, 30'000));
      joint.motor_speed = has_motor ? to_fixed(draw_uniform(-1, 1) * draw_magnitude(1, 60)) : 0;
    }
  }
  joint.anchor_a = to_vector(fraction_a * offset * std::polar(1.0, -a.angle));
  joint.anchor_b = to_vector((fraction_b - 1) * offset * std::polar(1.0, -b.angle));
  world.add_joint(index_a, index_b, joint);
}

void RandomScene::add_linkage(bool has_motors) {
  const size_t link_count = static_cast<size_t>(trial_.draw_magnitude("link_count", 2, 20));
  const bool is_anchored = trial_.draw_index("is_anchored", 2) == 1;
  std::vector<BodyIndex> links;
  Point last_position;
  double last_radius = 0;
  for (int attempt = 0; attempt < 200 && links.size() < link_count; ++attempt) {
    const double radius = draw_magnitude(kRadiusMin, radius_max_);
    const Point position =
        links.empty() ? Point(draw_uniform(0, side_length_), draw_uniform(0, side_length_))
                      : last_position + std::polar((last_radius + radius) * draw_magnitude(1.01, 3),
                                                   draw_uniform(0, kRadiansPerTurn));
    BodyDefinition body = draw_body(position, radius);
    body.type = links.empty() && is_anchored ? BodyType::kStatic : BodyType::kDynamic;
    if (const std::optional<BodyIndex> index = add_separate_body(body, radius)) {
      if (!links.empty()) {
        add_random_joint(links.back(), *index, has_motors);
      }
      links.push_back(*index);
      last_position = position;
      last_radius = radius;
    }
  }
  if (links.size() > 2 && trial_.draw_index("is_open", 3) == 0) {
    add_random_joint(links[random_.draw_below(links.size() - 2)], links.back(), has_motors);
  }
}

void RandomScene::add_projectile(double speed) {
  const double radius = trial_.draw_magnitude("projectile_radius", kRadiusMin, launch_radius_);
  BodyDefinition body = draw_body(launch_position_, radius);
  const Point target = occupied_circles_.empty()
                           ? Point()
                           : occupied_circles_[random_.draw_below(occupied_circles_.size())].first;
  body.velocity = to_vector(std::polar(speed, std::arg(target - launch_position_)));
  body.angular_velocity =
      to_fixed(std::max(0.0, draw_uniform(-2, 1)) * std::min(speed / radius, 100.0));
  body.density = trial_.draw_density();
  world.add_body(body);
}

BodyIndex RandomScene::add_rover() {
  return world.add_body({.shape = make_crate(0.45, 0.3),
                         .position = to_vector(launch_position_),
                         .density = to_fixed(20)});
}

void RandomScene::add_kinematic_body(double speed) {
  const double turning_share = std::max(0.0, trial_.draw_uniform("turning_share", -0.9, 0.9));
  const double half_width = draw_magnitude(kHalfSizeMin, launch_radius_ / 4);
  world.add_body({.type = BodyType::kKinematic,
                  .shape = random_.draw_below(4) == 0
                               ? draw_shape(launch_radius_)
                               : make_crate(half_width, 0.96 * launch_radius_),
                  .position = to_vector(launch_position_),
                  .velocity = to_fixed((1 - turning_share) * speed, 0),
                  .angular_velocity = to_fixed(turning_share * speed / launch_radius_)});
}

}  // namespace tickarena::physics
