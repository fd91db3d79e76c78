#include "simulation/physics/bodies.hpp"

#include <cstdlib>

#include "simulation/formats/polygon.hpp"
#include "simulation/physics/queries.hpp"
#include "simulation/physics/resting_digest.hpp"
#include "simulation/physics/sleep.hpp"
#include "simulation/physics/state_hash.hpp"
#include "simulation/physics/wide_math.hpp"
#include "simulation/physics/workspace.hpp"

namespace tickarena::physics {
namespace {

struct Geometry {
  /// Q23.40.
  int64_t area = 0;
  Vector2 half_extents;
  Fixed inner_radius = 0;
  Fixed outer_radius = 0;
  Fixed gyration_radius = 0;
};

Fixed compute_root(int64_t square) {
  return narrow(compute_square_root(square));
}

/// `shape` is centered on its centroid.
Geometry measure_polygon(const Shape& shape) {
  const int64_t doubled_area = compute_doubled_area(shape);
  Geometry geometry{.area = doubled_area / 2, .inner_radius = INT32_MAX};
  Int128 moment = 0;
  for (uint32_t index = 0; index < shape.vertex_count; ++index) {
    const Vector2 start = shape.vertices[index];
    const Vector2 end = start + get_edge(shape, index);
    moment += Int128{cross(start, end)} * (dot(start, start) + dot(start, end) + dot(end, end));
    geometry.half_extents = {std::max(geometry.half_extents.x, std::abs(start.x)),
                             std::max(geometry.half_extents.y, std::abs(start.y))};
    geometry.inner_radius =
        std::min(geometry.inner_radius, narrow(compute_edge_clearance(shape, index, {})));
    geometry.outer_radius = std::max(geometry.outer_radius, compute_length(start));
  }
  geometry.gyration_radius =
      compute_root(static_cast<int64_t>(moment / (Int128{6} * doubled_area)));
  return geometry;
}

Geometry measure_shape(const Shape& shape) {
  const auto [x, y] = shape.half_extents;
  if (shape.type == ShapeType::kCircle) {
    const int64_t square = int64_t{x} * x;
    const auto area = static_cast<int64_t>((Int128{square} * to_q<28>(kRadiansPerTurn / 2)) >> 28);
    return {area, {x, 0}, x, x, compute_root(square / 2)};
  }
  if (shape.type == ShapeType::kBox) {
    const int64_t square = dot(shape.half_extents, shape.half_extents);
    return {
        int64_t{4} * x * y, {x, y}, std::min(x, y), compute_root(square), compute_root(square / 3)};
  }
  return measure_polygon(shape);
}

Shape center_shape(Shape shape) {
  if (shape.type == ShapeType::kPolygon) {
    const Vector2 centroid = compute_centroid(shape);
    for (uint32_t index = 0; index < shape.vertex_count; ++index) {
      shape.vertices[index] = shape.vertices[index] - centroid;
    }
  }
  return shape;
}

uint16_t store_polygon(State& state, const Shape& shape) {
  Polygon polygon{.vertex_count = shape.vertex_count};
  for (uint32_t index = 0; index < shape.vertex_count; ++index) {
    const Vector2 direction = normalize(get_edge(shape, index));
    polygon.edges[index] = {shape.vertices[index].x, shape.vertices[index].y, direction.y,
                            -direction.x};
  }
  std::fill(polygon.edges.begin() + shape.vertex_count, polygon.edges.end(), polygon.edges[0]);
  if (state.free_polygon_indices.empty()) {
    state.polygons.push_back(polygon);
    return static_cast<uint16_t>(state.polygons.size() - 1);
  }
  const uint16_t polygon_index = state.free_polygon_indices.back();
  state.free_polygon_indices.pop_back();
  state.polygons[polygon_index] = polygon;
  return polygon_index;
}

Result<void> check_room(const State& state, Vector2 position) {
  if (state.body_ids.is_full()) {
    return make_error(ErrorCode::kLimitExceeded,
                      "body_count={} or last_body_id={} is at its maximum",
                      state.body_ids.get_entries().size(), state.body_ids.get_last_id());
  }
  if (is_point_covered(state, position, kStackedBodyCountMax)) {
    return make_error(ErrorCode::kLimitExceeded, "position_m=({:g}, {:g}) is covered by {} bodies",
                      to_double(position.x), to_double(position.y), kStackedBodyCountMax);
  }
  return {};
}

/// The first allocation leaves little spare capacity, because a simulator holds thousands of
/// engines.
void reserve_body_arrays(State& state, uint32_t count) {
  if (count <= state.bodies.capacity()) {
    return;
  }
  const uint32_t capacity = count + state.bodies.capacity() / 8 + 64;
  state.bodies.reserve(capacity);
  state.bounds.reserve(capacity);
  state.properties.reserve(capacity);
  state.resting_digests.reserve(capacity);
  state.body_ids.reserve(capacity);
  state.tree.reserve(capacity);
}

/// Makes the next step delete the pairs of body `index`.
void vacate_index(State& state, BodyIndex index) {
  state.soft_bodies.erase(index);
  state.uncorrected_bodies.erase(index);
  if (state.properties[index].pair_count != 0) {
    state.vacated_indices.insert(index);
    state.has_obsolete_pairs = true;
  }
}

}  // namespace

void resize_body_arrays(State& state) {
  const uint32_t index_limit = state.body_ids.get_index_limit();
  reserve_body_arrays(state, index_limit);
  state.bodies.resize(index_limit);
  state.bounds.resize(index_limit);
  state.properties.resize(index_limit);
  state.resting_digests.resize(index_limit);
}

void initialize_body(State& state, BodyId id, BodyIndex index, const BodyDefinition& definition) {
  const Shape shape = center_shape(definition.shape);
  const Geometry geometry = measure_shape(shape);
  const bool is_dynamic = definition.type == BodyType::kDynamic;
  BodyProperties& properties = state.properties[index];
  properties = {
      .mass = is_dynamic ? static_cast<int64_t>((Int128{geometry.area} * definition.density) >>
                                                (3 * kFixedFractionBits - kMassFractionBits))
                         : 0,
      .id = id,
      .density = definition.density,
      .friction = definition.friction,
      .restitution = definition.restitution,
      .friction_square_root = compute_root(int64_t{definition.friction} << kFixedFractionBits),
      .type = definition.type,
      .shape_type = shape.type,
      .polygon_index = shape.type == ShapeType::kPolygon ? store_polygon(state, shape) : kNoIndex,
      .pair_count = properties.pair_count};
  Body& body = state.bodies[index];
  body = {.transform = {definition.position, compute_rotation(definition.angle)},
          .motion = {.velocity = definition.velocity, .angle = definition.angle},
          .extent = {.half_extents = geometry.half_extents}};
  Traits& traits = state.bounds[index].traits;
  traits = {.inner_radius = geometry.inner_radius, .dynamic_mask = is_dynamic ? -1 : 0};
  if (definition.type != BodyType::kStatic) {
    const int64_t radius = geometry.gyration_radius;
    body.extent.inverse_gyration_radius =
        narrow((int64_t{1} << (kInverseRadiusFractionBits + kFixedFractionBits)) / radius);
    body.extent.spin_leverage =
        narrow((int64_t{geometry.outer_radius} << kFixedFractionBits) / radius);
    traits.gyration_radius = geometry.gyration_radius;
    traits.spin_max = narrow(radius * kSpeedMax / geometry.outer_radius);
    body.motion.spin = to_spin(state, index, definition.angular_velocity);
  }
}

Box compute_resting_box(const Body& body) {
  const Vector2 half_extents = body.extent.half_extents;
  const Fixed cosine = std::abs(body.transform.rotation.x);
  const Fixed sine = std::abs(body.transform.rotation.y);
  const Vector2 extents = half_extents.y == 0 ? Vector2{half_extents.x, half_extents.x}
                                              : Vector2{project(half_extents, {cosine, sine}),
                                                        project(half_extents, {sine, cosine})};
  const Vector2 padded = extents + Vector2{kContactDistance, kContactDistance};
  return make_bounding_box(body.transform.position - padded, body.transform.position + padded);
}

void register_body(State& state, BodyIndex index) {
  const bool is_static = state.properties[index].type == BodyType::kStatic;
  state.tree.insert(index, state.bounds[index].box, is_static);
  state.resting_hash += hash_body_constants(state, index);
  if (is_static) {
    state.resting_hash += hash_resting_body(state, index);
    store_resting_digest(state, index);
  } else {
    state.awake_bodies.insert(index);
  }
}

void displace_body(const Pose& start, const Twist& displacement, Body& body) {
  // Converts a sum of Q11.20 angular velocities to an Angle.
  constexpr int64_t kAngleFactor = to_q<26>(4096 / (kRadiansPerTurn * kSubstepsPerSecond));
  const int64_t angular_sum = shift_rounded(
      int64_t{displacement.spin} * body.extent.inverse_gyration_radius, kInverseRadiusFractionBits);
  body.motion.angle =
      start.angle + static_cast<Angle>(shift_rounded(angular_sum * kAngleFactor, 26));
  const Vector2 position = start.position + scale(displacement.linear, kSubstepDuration);
  body.transform = {
      {clamp_magnitude(position.x, kCoordinateMax), clamp_magnitude(position.y, kCoordinateMax)},
      compute_rotation(body.motion.angle)};
}

void assign_pose(const Pose& pose, Body& body) {
  body.transform = {pose.position, compute_rotation(pose.angle)};
  body.motion.angle = pose.angle;
}

Pose interpolate_pose(const Pose& start, const Pose& end, int32_t fraction) {
  const auto turn = static_cast<int32_t>(end.angle - start.angle);
  return {start.position + scale(end.position - start.position, fraction),
          start.angle + static_cast<Angle>(multiply(turn, fraction, kUnitFractionBits))};
}

Fixed to_spin(const State& state, BodyIndex index, Fixed angular_velocity) {
  const Traits& traits = state.bounds[index].traits;
  return clamp_magnitude(
      shift_rounded(int64_t{angular_velocity} * traits.gyration_radius, kFixedFractionBits),
      traits.spin_max);
}

int32_t compute_share(const BodyProperties& a, const BodyProperties& b) {
  if (a.type != BodyType::kDynamic) {
    return 0;
  }
  if (b.type != BodyType::kDynamic) {
    return kUnitOne;
  }
  const int64_t total_mass = a.mass + b.mass;
  const int shift =
      std::max(0, static_cast<int>(std::bit_width(static_cast<uint64_t>(total_mass))) - 32);
  return static_cast<int32_t>(std::clamp<int64_t>(
      ((b.mass >> shift) << kUnitFractionBits) / (total_mass >> shift), 1, kUnitOne - 1));
}

Precise compute_precise_velocity_change(const BodyProperties& properties, int64_t force) {
  constexpr int kShift =
      kMassFractionBits + kFixedFractionBits + kPreciseShift - kForceFractionBits;
  constexpr Precise kChangeMax = to_precise(int64_t{kFixedOne} << 16);
  constexpr Precise kAccelerationMax = kChangeMax * kSubstepsPerSecond;
  const Int128 acceleration = divide_wide(Int128{force} << kShift, properties.mass);
  return static_cast<Precise>(
             std::clamp<Int128>(acceleration, -kAccelerationMax, kAccelerationMax)) /
         kSubstepsPerSecond;
}

Result<BodyId> Engine::create_body(const BodyDefinition& definition, bool is_asleep) {
  State& state = *state_;
  TICKARENA_RETURN_IF_ERROR(validate_body(definition));
  TICKARENA_RETURN_IF_ERROR(check_room(state, definition.position));
  const auto [id, index] = state.body_ids.allocate();
  resize_body_arrays(state);
  initialize_body(state, id, index, definition);
  state.bounds[index].box = compute_resting_box(state.bodies[index]);
  register_body(state, index);
  state.tree.rebuild_if_degraded(BoxTree::Usage::kInsertion);
  if (definition.type == BodyType::kStatic) {
    wake_region(state, state.bounds[index].box);
  } else if (is_asleep && definition.velocity == Vector2{} && definition.angular_velocity == 0) {
    // Awake neighbors whose boxes do not change would never find a body that does not query.
    put_body_to_sleep(state, index, index);
    if (!state.awake_bodies.is_empty()) {
      for (const BodyIndex neighbor : query_bodies(state, state.bounds[index].box)) {
        if (state.awake_bodies.contains(neighbor)) {
          state.unpaired_bodies.insert(neighbor);
        }
      }
    }
  } else {
    state.unpaired_bodies.insert(index);
  }
  return id;
}

void Engine::reserve_bodies(uint32_t count) {
  reserve_body_arrays(*state_, count);
}

void Engine::remove_body(BodyIndex index) {
  State& state = *state_;
  BodyProperties& properties = state.properties[index];
  TICKARENA_ASSERT(properties.id != BodyId{});
  while (properties.first_joint_index != kNoIndex) {
    remove_joint(state.joints[properties.first_joint_index].id);
  }
  wake_region(state, state.bounds[index].box);
  state.resting_hash -= hash_body_constants(state, index);
  if (properties.type == BodyType::kStatic) {
    state.resting_hash -= hash_resting_body(state, index);
  }
  if (properties.shape_type == ShapeType::kPolygon) {
    state.free_polygon_indices.push_back(properties.polygon_index);
  }
  vacate_index(state, index);
  state.awake_bodies.erase(index);
  state.unpaired_bodies.erase(index);
  state.tree.erase(index);
  state.body_ids.release(properties.id);
  properties = {.pair_count = properties.pair_count};
  state.bodies[index] = {};
  state.bounds[index] = {};
  store_resting_digest(state, index);
}

Result<void> Engine::validate_position(BodyIndex index, Vector2 position) const {
  BodyDefinition definition = get_body_definition(index);
  definition.position = position;
  TICKARENA_RETURN_IF_ERROR(validate_body(definition));
  return check_room(*state_, position);
}

Result<void> Engine::set_pose(BodyIndex index, const Pose& pose, bool permits_joints) {
  State& state = *state_;
  const BodyProperties& properties = state.properties[index];
  if (properties.type == BodyType::kStatic || (properties.joint_count != 0 && !permits_joints)) {
    return make_error(ErrorCode::kInvalidArgument, "body_id={} cannot be moved: it {}",
                      properties.id,
                      properties.type == BodyType::kStatic ? "is static" : "has joints");
  }
  TICKARENA_RETURN_IF_ERROR(validate_position(index, pose.position));
  Box& box = state.bounds[index].box;
  wake_region(state, box);
  Body& body = state.bodies[index];
  body.transform = {pose.position, compute_rotation(pose.angle)};
  body.motion = {.angle = pose.angle};
  box = compute_resting_box(body);
  state.tree.update(index, box);
  wake_region(state, box);
  state.properties[index].energy_surplus = kInitialEnergySurplus;
  vacate_index(state, index);
  return {};
}

BodyDefinition Engine::get_body_definition(BodyIndex index) const {
  const BodyProperties& properties = state_->properties[index];
  const BodyState body_state = get_body_state(index);
  const auto [x, y] = state_->bodies[index].extent.half_extents;
  Shape shape = properties.shape_type == ShapeType::kCircle ? make_circle(x) : make_box(x, y);
  if (properties.shape_type == ShapeType::kPolygon) {
    shape = {.type = ShapeType::kPolygon};
    for (const Polygon::Edge& edge : state_->polygons[properties.polygon_index].get_edges()) {
      shape.vertices[shape.vertex_count++] = edge.get_start();
    }
  }
  return {.type = properties.type,
          .shape = shape,
          .position = body_state.pose.position,
          .angle = body_state.pose.angle,
          .velocity = body_state.velocity,
          .angular_velocity = clamp_magnitude(body_state.angular_velocity, kAngularSpeedMax),
          .density = properties.density,
          .friction = properties.friction,
          .restitution = properties.restitution};
}

}  // namespace tickarena::physics
