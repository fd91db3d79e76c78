#include "invariant_checker.hpp"

#include <fmt/format.h>

#include <algorithm>
#include <cmath>

namespace tickarena::physics {
namespace {

/// Covers the rounding of the engine's geometry.
constexpr double kSurfaceTolerance = 0.0001;
/// Between two steps, a center passes through a body if it gets this far inside.
constexpr double kPassageDepthMin = 0.01;

Point to_point(Vector2 vector) {
  return {to_double(vector.x), to_double(vector.y)};
}

double compute_dot(Point left, Point right) {
  return left.real() * right.real() + left.imag() * right.imag();
}

void read_motion(const Engine& engine, BodyIndex index, ObservedBody& body) {
  const BodyState state = engine.get_body_state(index);
  body.position = to_point(state.pose.position);
  body.rotation = std::polar(1.0, to_radians(state.pose.angle));
  body.velocity = to_point(state.velocity);
  body.angular_velocity = to_double(state.angular_velocity);
}

ObservedBody observe_body(const Engine& engine, BodyIndex index) {
  const BodyDefinition definition = engine.get_body_definition(index);
  ObservedBody body{
      .type = definition.type,
      .mass = std::ldexp(static_cast<double>(engine.get_mass(index)), -kMassFractionBits)};
  read_motion(engine, index, body);
  const Shape& shape = definition.shape;
  const Point corner = to_point(shape.half_extents);
  if (shape.type == ShapeType::kCircle) {
    body.outer_radius = corner.real();
    body.gyration_square = body.outer_radius * body.outer_radius / 2;
    return body;
  }
  std::vector<Point> vertices{std::conj(corner), corner, -std::conj(corner), -corner};
  if (shape.type == ShapeType::kPolygon) {
    vertices.resize(shape.vertex_count);
    std::ranges::transform(std::span(shape.vertices).first(shape.vertex_count), vertices.begin(),
                           to_point);
  }
  double area = 0;
  for (Point start = vertices.back(); const Point end : vertices) {
    const Point normal = (end - start) * Point(0, -1) / std::abs(end - start);
    body.edges.emplace_back(normal, compute_dot(normal, start));
    body.outer_radius = std::max(body.outer_radius, std::abs(end));
    const double triangle_area = (std::conj(start) * end).imag() / 2;
    area += triangle_area;
    body.gyration_square +=
        triangle_area * (std::norm(start) + compute_dot(start, end) + std::norm(end)) / 6;
    start = end;
  }
  body.gyration_square /= area;
  return body;
}

double compute_turn(const ObservedBody& before, const ObservedBody& after) {
  return after.edges.empty() ? 0 : std::arg(after.rotation * std::conj(before.rotation));
}

/// Returns a bound on the distance that any point of the outline has moved.
double compute_travel(const ObservedBody& before, const ObservedBody& after) {
  return std::abs(after.position - before.position) +
         std::abs(compute_turn(before, after)) * after.outer_radius;
}

}  // namespace

double ObservedBody::compute_distance(Point point) const {
  const Point local = (point - position) * std::conj(rotation);
  double distance = edges.empty() ? std::abs(local) - outer_radius : -outer_radius;
  for (const auto& [normal, offset] : edges) {
    distance = std::max(distance, compute_dot(local, normal) - offset);
  }
  return distance;
}

InvariantChecker::InvariantChecker(const Engine& engine) : engine_(engine) {
  for (BodyIndex index = 0; index < engine.get_body_index_limit(); ++index) {
    bodies_.push_back(observe_body(engine, index));
  }
  previous_bodies_ = bodies_;
  for (const JointId joint_id : engine.get_joint_ids()) {
    const JointDefinition joint = *engine.find_joint(joint_id);
    const BodyIndex index_a = *engine.find_body(joint.body_a);
    const BodyIndex index_b = *engine.find_body(joint.body_b);
    jointed_pairs_.insert({{index_a, index_b}, {index_b, index_a}});
    if (joint.type == JointType::kSpring) {
      springs_.push_back(joint);
    } else if (joint.type != JointType::kDistance) {
      noncolliding_pairs_.insert({{index_a, index_b}, {index_b, index_a}});
    }
  }
  initial_energy_ = energy_min_ = compute_energy();
}

double InvariantChecker::compute_energy(bool is_lower_bound) const {
  const Point gravity = to_point(engine_.get_settings().gravity);
  double energy = 0;
  for (const ObservedBody& body : bodies_) {
    const double spin_square = body.gyration_square * body.angular_velocity * body.angular_velocity;
    energy += body.mass *
              ((std::norm(body.velocity) + spin_square) / 2 - compute_dot(gravity, body.position));
  }
  for (const JointDefinition& spring : springs_) {
    const ObservedBody& a = bodies_[*engine_.find_body(spring.body_a)];
    const ObservedBody& b = bodies_[*engine_.find_body(spring.body_b)];
    const double reduced_mass =
        a.mass * b.mass == 0 ? a.mass + b.mass : a.mass * b.mass / (a.mass + b.mass);
    const double extension = std::abs(b.position + b.rotation * to_point(spring.anchor_b) -
                                      a.position - a.rotation * to_point(spring.anchor_a)) -
                             to_double(spring.length);
    const double frequency = to_double(spring.frequency);
    energy += reduced_mass * std::pow(kRadiansPerTurn * frequency * extension, 2) / 2 *
              (is_lower_bound ? 1 - std::pow(frequency / 54, 2) : 1);
  }
  return energy;
}

bool InvariantChecker::has_entered(BodyIndex index, BodyIndex obstacle_index) const {
  const ObservedBody& before = previous_bodies_[obstacle_index];
  const ObservedBody& after = bodies_[obstacle_index];
  const Point start = previous_bodies_[index].position;
  const Point end = bodies_[index].position;
  const double start_distance = before.compute_distance(start);
  const double travel = std::abs(end - start) + compute_travel(before, after);
  if (start_distance < kSurfaceTolerance || start_distance > travel ||
      noncolliding_pairs_.contains({index, obstacle_index})) {
    return false;
  }
  // Both bodies move and turn at constant rates.
  ObservedBody obstacle = before;
  const int sample_count = static_cast<int>(travel / kPassageDepthMin);
  for (int sample = 1; sample < sample_count; ++sample) {
    const double fraction = static_cast<double>(sample) / sample_count;
    obstacle.position = before.position + fraction * (after.position - before.position);
    obstacle.rotation = before.rotation * std::polar(1.0, fraction * compute_turn(before, after));
    if (obstacle.compute_distance(start + fraction * (end - start)) < -kPassageDepthMin) {
      return true;
    }
  }
  return after.compute_distance(end) < 0;
}

bool InvariantChecker::is_jammed(BodyIndex index, BodyIndex kinematic_index) const {
  // The kinematic body would have closed a gap of its own travel.
  const double gap_max = kPassageDepthMin + compute_travel(previous_bodies_[kinematic_index],
                                                           bodies_[kinematic_index]);
  std::vector<BodyIndex> members{index};
  for (size_t visited_count = 0; visited_count < members.size(); ++visited_count) {
    const BodyIndex member = members[visited_count];
    for (BodyIndex other = 0; other < bodies_.size(); ++other) {
      const bool is_touching =
          other != kinematic_index && bodies_[other].compute_distance(bodies_[member].position) <
                                          bodies_[member].outer_radius + gap_max;
      if ((is_touching || jointed_pairs_.contains({member, other})) &&
          std::ranges::find(members, other) == members.end()) {
        if (bodies_[other].type != BodyType::kDynamic) {
          return true;
        }
        members.push_back(other);
      }
    }
  }
  return false;
}

void InvariantChecker::mark_connected_bodies(std::vector<bool>& is_marked) const {
  constexpr double kGapMax = 0.02;
  std::vector<BodyIndex> members;
  for (BodyIndex index = 0; index < bodies_.size(); ++index) {
    if (is_marked[index]) {
      members.push_back(index);
    }
  }
  while (!members.empty()) {
    const BodyIndex member = members.back();
    members.pop_back();
    for (BodyIndex other = 0; other < bodies_.size(); ++other) {
      if (!is_marked[other] && bodies_[other].type == BodyType::kDynamic &&
          (jointed_pairs_.contains({member, other}) ||
           bodies_[other].compute_distance(bodies_[member].position) <
               bodies_[member].outer_radius + kGapMax)) {
        is_marked[other] = true;
        members.push_back(other);
      }
    }
  }
}

void InvariantChecker::check_step() {
  std::swap(bodies_, previous_bodies_);
  std::vector<double> travels;
  for (BodyIndex index = 0; index < bodies_.size(); ++index) {
    read_motion(engine_, index, bodies_[index]);
    travels.push_back(std::abs(bodies_[index].position - previous_bodies_[index].position));
  }
  for (BodyIndex index = 0; index < bodies_.size(); ++index) {
    const ObservedBody& body = bodies_[index];
    if (body.type != BodyType::kDynamic) {
      continue;
    }
    speed_max_ = std::max(speed_max_, std::abs(body.velocity));
    for (BodyIndex other = 0; other < bodies_.size(); ++other) {
      const double reach = bodies_[other].outer_radius + travels[index] + travels[other];
      if (other != index && std::norm(body.position - bodies_[other].position) < reach * reach &&
          has_entered(index, other) &&
          !(bodies_[other].type == BodyType::kKinematic && is_jammed(index, other))) {
        entries_.push_back(fmt::format("step={} index={} obstacle_index={} obstacle_type={}",
                                       engine_.get_step_count(), index, other,
                                       static_cast<int>(bodies_[other].type)));
      }
    }
  }
  energy_min_ = std::min(energy_min_, compute_energy());
  energy_rise_ = std::max(energy_rise_, compute_energy(/*is_lower_bound=*/true) - energy_min_);
}

}  // namespace tickarena::physics
