#include "simulation/physics/energy_guard.hpp"

#include <algorithm>
#include <cstdlib>

#include "simulation/physics/bodies.hpp"
#include "simulation/physics/energy_reserve.hpp"
#include "simulation/physics/joints.hpp"
#include "simulation/physics/wide_math.hpp"
#include "simulation/physics/workspace.hpp"

namespace tickarena::physics {
namespace {

/// An island may regain 2^-7 of its kinetic energy, plus what rounding adds: the energy of the
/// following speed and height.
constexpr int kAllowanceShift = 7;
constexpr int64_t kNoiseSpeed = to_fixed(0.001);
constexpr int64_t kNoiseHeight = to_fixed(0.0001);
/// A step was unstable if the excess is most of the kinetic energy, and exceeds that of this speed.
constexpr int64_t kUnstableSpeed = to_fixed(1);
/// A kinematic body gives a body at rest at most this many times its own speed in an impact.
constexpr int64_t kImpactSpeedFactor = 2;
/// A solver needs several steps to converge from cleared impulses.
constexpr uint64_t kImpulseResetPeriod = 8;

/// Returns twice the kinetic energy per unit mass.
int64_t compute_speed_square(const Motion& motion) {
  return dot(motion.velocity, motion.velocity) + int64_t{motion.spin} * motion.spin;
}

/// Returns twice the potential energy per unit mass that the body has gained in this step.
int64_t compute_lift_energy(const State& state, const Workspace& workspace, BodyIndex index) {
  return 2 * dot(state.settings.gravity,
                 workspace.start_poses[index].position - state.bodies[index].transform.position);
}

int64_t bound_gravity(const State& state) {
  return std::abs(state.settings.gravity.x) + std::abs(state.settings.gravity.y);
}

/// Returns the radians per second of a spring, as a Fixed.
int64_t compute_angular_frequency(const JointDefinition& spring) {
  return multiply(spring.frequency, to_fixed(kRadiansPerTurn), kFixedFractionBits);
}

/// Returns twice the energy of a spring, before and after this step.
std::array<Int128, 2> compute_spring_energies(const State& state, const Workspace& workspace,
                                              const Joint& joint) {
  const JointDefinition& definition = joint.definition;
  Vector2 start_offset;
  Vector2 end_offset;
  for (const int side : {0, 1}) {
    const BodyIndex index = joint.body_indices[side];
    const Vector2 anchor = side == 0 ? definition.anchor_a : definition.anchor_b;
    const Transform& transform = state.bodies[index].transform;
    const Pose& pose = workspace.start_poses[index];
    const Vector2 end = transform.position + rotate(anchor, transform.rotation);
    const Vector2 start = state.awake_bodies.contains(index)
                              ? pose.position + rotate(anchor, compute_rotation(pose.angle))
                              : end;
    start_offset = start - start_offset;
    end_offset = end - end_offset;
  }
  const int64_t rate = compute_angular_frequency(definition);
  const auto compute_energy = [&](Vector2 offset) {
    const Int128 speed = rate * (compute_length(offset) - definition.length) / kFixedOne;
    return speed * speed;
  };
  const int32_t share_a = joint.constants.share_a;
  const bool is_a_lighter = share_a > kUnitOne / 2;
  const Int128 reduced_mass =
      Int128{state.properties[joint.body_indices[is_a_lighter ? 0 : 1]].mass} *
      (is_a_lighter ? share_a : kUnitOne - share_a) / kUnitOne;
  return {reduced_mass * compute_energy(start_offset), reduced_mass * compute_energy(end_offset)};
}

/// Returns the Q1.30 square root of `part` / `whole`, where 0 <= `part` < `whole`.
int32_t compute_ratio_root(Int128 part, Int128 whole) {
  const Int128 divisor = whole / kUnitOne + 1;
  const auto ratio = static_cast<int64_t>(part / divisor * kUnitOne / (whole / divisor));
  return narrow(compute_square_root(ratio * kUnitOne));
}

/// Multiplies the motion relative to `velocity` by the Q1.30 `factor`.
void scale_motion(Motion& motion, Vector2 velocity, int32_t factor) {
  motion.velocity = velocity + scale(motion.velocity - velocity, factor);
  motion.spin = multiply(motion.spin, factor, kUnitFractionBits);
}

/// The warm start would otherwise continue an instability, even from rest.
void clear_impulses(State& state, const Workspace& workspace, const Island& island) {
  for (const uint32_t index : workspace.island_table.get_joints(island)) {
    state.joints[index].impulses = {};
  }
  for (const uint32_t index : workspace.island_table.get_contacts(island)) {
    const ContactGraph::Contact contact = workspace.graph.get_contacts()[index];
    Pair& pair = state.pair_lists[contact.pair_kind].pairs[contact.pair_index];
    pair = {pair.index_a, pair.index_b};
  }
}

/// Returns true if the island has an overlap like those of a jam, whose removal can eject a body in
/// the step in which it has slipped off the second obstacle.
bool has_jam_overlap(const Workspace& workspace, const Island& island) {
  constexpr Fixed kOverlapMax = to_fixed(0.001);
  if (island.joints.count != 0) {
    return false;
  }
  for (const uint32_t index : workspace.island_table.get_contacts(island)) {
    if (get_least_separation(workspace.graph.get_contacts()[index],
                             workspace.graph.get_manifolds()[index]) < -kOverlapMax) {
      return true;
    }
  }
  return false;
}

int64_t to_stored_surplus(Int128 surplus) {
  return surplus == kInitialEnergySurplus ? 0
                                          : static_cast<int64_t>(std::clamp<Int128>(
                                                surplus, -kEnergySurplusMax, kEnergySurplusMax));
}

/// Divides `surplus` among the bodies by their masses, which lets islands split and merge.
void store_surplus(State& state, IndexRange bodies, Int128 surplus) {
  int64_t mass = 0;
  for (const BodyIndex index : bodies) {
    mass += state.properties[index].mass;
  }
  const int64_t specific_surplus = to_stored_surplus(divide_wide(surplus, mass));
  for (const BodyIndex index : bodies) {
    state.properties[index].energy_surplus = specific_surplus;
  }
}

/// Lets an island gain the energy that lifts it out of the overlaps of its new bodies, so that a
/// body that was created in the floor keeps its speed.
void credit_initial_overlaps(State& state, ContactGraph& graph, IndexRange bodies) {
  int64_t height = 0;
  for (const BodyIndex index : bodies) {
    Fixed overlap = 0;
    if (int64_t& surplus = state.properties[index].energy_surplus;
        surplus == kInitialEnergySurplus) {
      surplus = 0;
      graph.for_each_contact(index, [&](uint32_t contact_index) {
        overlap = std::max(overlap, -get_least_separation(graph.get_contacts()[contact_index],
                                                          graph.get_manifolds()[contact_index]));
      });
    }
    height += overlap;
  }
  const int64_t credit = 2 * bound_gravity(state) * std::min<int64_t>(height, kCoordinateMax);
  for (const BodyIndex index : bodies) {
    int64_t& surplus = state.properties[index].energy_surplus;
    surplus = to_stored_surplus(surplus - credit);
  }
}

BodyPath get_path(const State& state, const Workspace& workspace, BodyIndex index) {
  const Body& body = state.bodies[index];
  return {index, state.awake_bodies.contains(index)
                     ? workspace.start_poses[index]
                     : Pose{body.transform.position, body.motion.angle}};
}

/// Returns a body with which the present poses of `bodies` violate what MotionClamp has
/// established.
std::optional<BodyIndex> find_obstacle(const State& state, const Workspace& workspace,
                                       IndexRange bodies) {
  std::optional<BodyIndex> obstacle;
  for (const BodyIndex index : bodies) {
    const BodyPath path = get_path(state, workspace, index);
    const Box& swept = state.bounds[index].box;
    const Box end = compute_resting_box(state.bodies[index]);
    const Box box{std::min(swept.min_x, end.min_x), std::min(swept.min_y, end.min_y),
                  std::max(swept.max_x, end.max_x), std::max(swept.max_y, end.max_y)};
    for (const BodyIndex neighbor : query_bodies(state, box)) {
      const BodyPath neighbor_path = get_path(state, workspace, neighbor);
      if (neighbor != index && !is_collision_disabled(state, index, neighbor) &&
          (find_center_entry(state, path, neighbor_path) ||
           (state.properties[neighbor].type == BodyType::kDynamic &&
            find_center_entry(state, neighbor_path, path)))) {
        // The order of the query's results depends on distant bodies.
        if (!obstacle || state.properties[neighbor].id < state.properties[*obstacle].id) {
          obstacle = neighbor;
        }
      }
    }
  }
  return obstacle;
}

}  // namespace

/// Energies are doubled, and are a mass times two Fixed velocities.
struct EnergyGuard::Balance {
  void add_spring(const State& state, const Workspace& workspace, const Joint& joint) {
    const std::array<Int128, 2> energies = compute_spring_energies(state, workspace, joint);
    gain += energies[1] - energies[0];
    spring_energy += std::min(energies[0], energies[1]);
    // The sum with the kinetic energy oscillates with the square of the phase of a substep.
    const int64_t phase = compute_angular_frequency(joint.definition) / kSubstepsPerSecond;
    for (const int time : {0, 1}) {
      spring_errors[time] +=
          (energies[time] >> kFixedFractionBits) * (phase * phase / (2 * kFixedOne));
    }
  }

  /// What the island had regained since its minimum before this step.
  Int128 surplus = 0;
  Int128 gain = 0;
  Int128 spring_energy = 0;
  /// The part of its springs' energy that may be an error of integration, before and after.
  std::array<Int128, 2> spring_errors{};
};

/// The bodies outside an island that it touches or is linked to.
struct EnergyGuard::Boundary {
  Boundary(const State& state, const Workspace& workspace, const Island& island) {
    for (const uint32_t joint_index : workspace.island_table.get_joints(island)) {
      for (const BodyIndex index : state.joints[joint_index].body_indices) {
        if (state.properties[index].type != BodyType::kDynamic) {
          add_body(state, index);
        }
      }
    }
    for (const BodyIndex index : workspace.island_table.get_bodies(island)) {
      if (static_cast<int32_t>(workspace.graph.get_used_colors(index)) < 0) {
        workspace.graph.for_each_contact(index, [&](uint32_t contact_index) {
          add_contact(state, workspace.graph.get_contacts()[contact_index]);
        });
      }
    }
  }

  void add_contact(const State& state, ContactGraph::Contact contact) {
    if (const PairMaterial& material = get_material(state, contact); material.immovable_mask != 0) {
      const BodyIndex index = material.share_a == 0 ? contact.index_a : contact.index_b;
      const Pair& pair = state.pair_lists[contact.pair_kind].pairs[contact.pair_index];
      add_body(state, index);
      restitution = std::max(restitution, material.restitution);
      has_loaded_kinematic_contact |= state.properties[index].type == BodyType::kKinematic &&
                                      std::ranges::max(pair.normal_impulses) > 0;
    }
  }

  void add_body(const State& state, BodyIndex index) {
    has_two_bodies |= last_index != kNoIndex && last_index != index;
    last_index = index;
    const Body& body = state.bodies[index];
    const Fixed rim_speed =
        multiply(std::abs(body.motion.spin), body.extent.spin_leverage, kFixedFractionBits);
    speed = std::max(speed, compute_length(body.motion.velocity) + rim_speed);
  }

  /// That of their fastest point.
  Fixed speed = 0;
  /// The greatest of their contacts.
  Fixed restitution = 0;
  uint16_t last_index = kNoIndex;
  bool has_two_bodies = false;
  bool has_loaded_kinematic_contact = false;
};

void EnergyGuard::begin_step(State& state, Workspace& workspace) {
  const IslandTable& table = workspace.island_table;
  for (const BodyIndex index : std::span(state.moved_bodies).first(state.moved_body_count)) {
    starts_[index] = {state.bodies[index].motion, state.bodies[index].activity};
    if (state.properties[index].energy_surplus == kInitialEnergySurplus) [[unlikely]] {
      const Island& island = table.get_island(table.get_root(index));
      credit_initial_overlaps(state, workspace.graph, table.get_bodies(island));
    }
  }
  activate_energy_reserves(state, workspace);
}

bool EnergyGuard::limit_surplus(State& state, const Workspace& workspace, const Island& island,
                                const Balance& balance, const Boundary& boundary,
                                bool may_overdraw) const {
  const IndexRange bodies = workspace.island_table.get_bodies(island);
  const int64_t noise = kNoiseSpeed * kNoiseSpeed + 2 * kNoiseHeight * bound_gravity(state);
  Int128 allowance = 0;
  Int128 mass = 0;
  Int128 momentum_x = 0;
  Int128 momentum_y = 0;
  for (const BodyIndex index : bodies) {
    const Int128 body_mass = state.properties[index].mass;
    allowance +=
        body_mass * ((compute_speed_square(starts_[index].motion) >> kAllowanceShift) + noise);
    mass += body_mass;
    momentum_x += body_mass * state.bodies[index].motion.velocity.x;
    momentum_y += body_mass * state.bodies[index].motion.velocity.y;
  }
  const Int128 surplus_max =
      std::max(balance.surplus - balance.spring_errors[0], allowance) + balance.spring_errors[1];
  const Int128 excess = balance.surplus + balance.gain - surplus_max;
  if (excess <= 0) {
    store_surplus(state, bodies, surplus_max + excess);
    return true;
  }
  const auto compute_relative_energy = [&](Vector2 velocity) {
    Int128 energy = 0;
    for (const BodyIndex index : bodies) {
      const Motion& motion = state.bodies[index].motion;
      energy += Int128{state.properties[index].mass} *
                compute_speed_square({motion.velocity - velocity, motion.spin});
    }
    return energy;
  };
  // An isolated island keeps its momentum, unless that holds the excess.
  Vector2 velocity{static_cast<Fixed>(momentum_x / mass), static_cast<Fixed>(momentum_y / mass)};
  if (boundary.last_index != kNoIndex || compute_relative_energy(velocity) < excess) {
    velocity = {};
  }
  const Int128 energy = compute_relative_energy(velocity);
  if (excess > energy && can_store_energy(state, island)) {
    const std::optional<Int128> reserve = sum_energy_reserves(state, workspace, island);
    if (reserve && !may_overdraw &&
        surplus_max - balance.spring_errors[1] + excess - energy - *reserve >
            (compute_potential_energy(state, bodies) + balance.spring_energy) /
                kEnergyReserveDivisor) {
      return false;
    }
    charge_energy_reserves(state, workspace, island, excess - energy);
  }
  store_surplus(state, bodies, surplus_max);
  const int32_t factor = energy > excess ? compute_ratio_root(energy - excess, energy) : 0;
  for (const BodyIndex index : bodies) {
    scale_motion(state.bodies[index].motion, velocity, factor);
  }
  if (island.joints.count != 0 &&
      excess > std::max(energy / 2, mass * kUnstableSpeed * kUnstableSpeed)) {
    clear_impulses(state, workspace, island);
  }
  return true;
}

void EnergyGuard::limit_speeds(State& state, const Workspace& workspace, const Island& island,
                               const Boundary& boundary) const {
  const Vector2 gravity = scale(state.settings.gravity, kSubstepDuration);
  int64_t free_square = 0;
  for (const BodyIndex index : workspace.island_table.get_bodies(island)) {
    const auto& [motion, activity] = starts_[index];
    const Vector2 change = activity.velocity_change + gravity;
    const Motion free_motion{
        motion.velocity + Vector2{kSubstepCount * change.x, kSubstepCount * change.y},
        motion.spin + kSubstepCount * activity.spin_change};
    free_square =
        std::max({free_square, compute_speed_square(motion), compute_speed_square(free_motion)});
  }
  // A piston heats a gas, whose contacts carry no load.
  const int64_t restitution = boundary.has_loaded_kinematic_contact ? 0 : boundary.restitution;
  // Inelastic bodies get less, since they can still pass their energy to one of them.
  const int64_t impact_speed =
      state.version >= 5 && boundary.restitution == 0
          ? int64_t{boundary.speed} * 5 / 4
          : kImpactSpeedFactor *
                (boundary.speed + compute_square_root(free_square) * restitution / kFixedOne);
  const int64_t square_max = std::max(free_square, impact_speed * impact_speed);
  for (const BodyIndex index : workspace.island_table.get_bodies(island)) {
    Motion& motion = state.bodies[index].motion;
    if (const int64_t square = compute_speed_square(motion); square > square_max) {
      scale_motion(motion, {}, compute_ratio_root(square_max, square));
    }
  }
}

bool EnergyGuard::check_island(State& state, Workspace& workspace, const Island& island,
                               bool may_overdraw) const {
  const IndexRange bodies = workspace.island_table.get_bodies(island);
  // Not members of `balance`, whose address escapes, so that the sums stay in registers.
  Int128 surplus = 0;
  Int128 body_gain = 0;
  const bool has_gravity = state.settings.gravity != Vector2{};
  bool has_force = false;
  for (const BodyIndex index : bodies) {
    const auto& [motion, activity] = starts_[index];
    if ((activity.velocity_change.x | activity.velocity_change.y | activity.spin_change) != 0) {
      if (!island.touches_kinematic_body) {
        set_energy_reserves(state, workspace, island, kPoweredEnergyReserve);
        return true;
      }
      has_force = true;
    }
    BodyProperties& properties = state.properties[index];
    properties.energy_reserve = std::min(properties.energy_reserve, kUnsettledEnergyReserve);
    surplus += Int128{properties.mass} * properties.energy_surplus;
    body_gain += Int128{properties.mass} *
                 (compute_speed_square(state.bodies[index].motion) - compute_speed_square(motion) +
                  (has_gravity ? compute_lift_energy(state, workspace, index) : 0));
  }
  Balance balance{.surplus = surplus, .gain = body_gain};
  for (const uint32_t joint_index : workspace.island_table.get_joints(island)) {
    const Joint& joint = state.joints[joint_index];
    if (joint.constants.motor_speed != 0 && joint.definition.motor_force_max != 0) {
      set_energy_reserves(state, workspace, island, kPoweredEnergyReserve);
      return true;
    }
    if (joint.definition.type == JointType::kSpring) {
      balance.add_spring(state, workspace, joint);
    }
  }
  if (balance.gain <= 0 && balance.surplus > 0) {
    store_surplus(state, bodies, std::max<Int128>(balance.surplus + balance.gain, 0));
  }
  if (can_store_energy(state, island)) {
    if (const Int128 gain = balance.gain + std::max<Int128>(balance.surplus, 0); gain < 0) {
      charge_energy_reserves(state, workspace, island, gain);
    }
  }
  if (balance.gain <= 0 && !island.touches_kinematic_body) {
    return true;
  }
  const Boundary boundary(state, workspace, island);
  if (boundary.speed == 0 && !has_force) {
    return balance.gain <= 0 ||
           limit_surplus(state, workspace, island, balance, boundary, may_overdraw);
  }
  set_energy_reserves(state, workspace, island, kPoweredEnergyReserve);
  const bool may_be_jammed =
      boundary.has_two_bodies || (state.version >= 5 && has_jam_overlap(workspace, island));
  if (boundary.speed != 0 && may_be_jammed &&
      (balance.gain > 0 || boundary.has_loaded_kinematic_contact)) {
    limit_speeds(state, workspace, island, boundary);
  }
  return true;
}

void EnergyGuard::save_solved_bodies(const State& state, IndexRange bodies) {
  for (const BodyIndex index : bodies) {
    solved_bodies_.emplace_back(index, state.bodies[index]);
  }
}

bool EnergyGuard::revert_obstacles(State& state, const Workspace& workspace, const Island& island) {
  const IslandTable& table = workspace.island_table;
  std::vector<const Island*> islands{&island};
  for (size_t position = 0; position < islands.size(); ++position) {
    while (const std::optional<BodyIndex> obstacle =
               find_obstacle(state, workspace, table.get_bodies(*islands[position]))) {
      const Island* const added = &table.get_island(table.get_root(*obstacle));
      if (state.properties[*obstacle].type != BodyType::kDynamic ||
          !state.awake_bodies.contains(*obstacle) ||
          std::ranges::find(islands, added) != islands.end()) {
        return false;
      }
      islands.push_back(added);
      const IndexRange bodies = table.get_bodies(*islands.back());
      save_solved_bodies(state, bodies);
      for (const BodyIndex index : bodies) {
        Body& body = state.bodies[index];
        body.motion = starts_[index].motion;
        displace_body(workspace.start_poses[index], {}, body);
      }
    }
  }
  for (const Island* obstacle : std::span(islands).subspan(1)) {
    if ((obstacle->contacts.count | obstacle->joints.count) != 0 &&
        can_store_energy(state, *obstacle)) {
      for (const BodyIndex index : table.get_bodies(*obstacle)) {
        state.properties[index].energy_surplus = accounts_[index].surplus;
        state.properties[index].energy_reserve = accounts_[index].reserve;
      }
    }
  }
  return true;
}

void EnergyGuard::revert_corrections(State& state, Workspace& workspace, const Island& island) {
  const IndexRange bodies = workspace.island_table.get_bodies(island);
  // Without corrections, the gain is the work of a warm start that has not converged.
  if (state.step_count % kImpulseResetPeriod == 0 && has_uncorrected_body(state, bodies)) {
    clear_impulses(state, workspace, island);
  }
  suspend_corrections(state, bodies);
  solved_bodies_.clear();
  save_solved_bodies(state, bodies);
  const auto is_valid = [&] {
    return !find_obstacle(state, workspace, bodies) && check_island(state, workspace, island);
  };
  // The relaxation has removed the corrections from the velocities.
  for (const BodyIndex index : bodies) {
    const Motion& start = starts_[index].motion;
    const Motion& end = state.bodies[index].motion;
    const auto integrate = [](Fixed from, Fixed to) { return (from + to) * kSubstepCount / 2; };
    displace_body(
        workspace.start_poses[index],
        {{integrate(start.velocity.x, end.velocity.x), integrate(start.velocity.y, end.velocity.y)},
         integrate(start.spin, end.spin)},
        state.bodies[index]);
  }
  if (is_valid()) {
    return;
  }
  // A step that overshoots the minimum of the energy begins by descending.
  for (const int32_t fraction : {kUnitOne / 2, kUnitOne / 4, kUnitOne / 16, 0}) {
    state.stalled_island_count += fraction == 0 ? 1 : 0;
    for (const auto& [index, solved] : solved_bodies_) {
      assign_pose(interpolate_pose(workspace.start_poses[index],
                                   {solved.transform.position, solved.motion.angle}, fraction),
                  state.bodies[index]);
    }
    if (is_valid()) {
      return;
    }
  }
  if (!revert_obstacles(state, workspace, island)) {
    // A kinematic body has moved into the start poses, so it powers the step.
    for (const auto& [index, body] : solved_bodies_) {
      state.bodies[index] = body;
    }
  }
  check_island(state, workspace, island, /*may_overdraw=*/true);
}

void EnergyGuard::limit_gains(State& state, Workspace& workspace) {
  const IslandTable& table = workspace.island_table;
  for (const uint16_t root : table.get_roots()) {
    const Island& island = table.get_island(root);
    if (can_store_energy(state, island)) {
      for (const BodyIndex index : table.get_bodies(island)) {
        accounts_[index] = {state.properties[index].energy_surplus,
                            state.properties[index].energy_reserve};
      }
    }
    if (!check_island(state, workspace, island)) [[unlikely]] {
      uint16_t& first_index = overdrawn_indices_.emplace_back(root);
      for (const uint16_t index : table.get_bodies(island)) {
        if (state.properties[index].id < state.properties[first_index].id) {
          first_index = index;
        }
      }
    }
  }
  // Two such islands may be neighbors, and the order of the roots depends on distant bodies.
  sort_by_id(overdrawn_indices_, state.properties);
  for (const BodyIndex index : overdrawn_indices_) {
    revert_corrections(state, workspace, table.get_island(table.get_root(index)));
  }
  overdrawn_indices_.clear();
  // The clamp may have shortened the fall of a body without a constraint.
  workspace.motion_clamp.get_clamped_bodies().for_each([&](BodyIndex index) {
    if (const Island& island = table.get_island(table.get_root(index));
        (island.contacts.count | island.joints.count) == 0) {
      check_island(state, workspace, island, /*may_overdraw=*/true);
    }
  });
  for (const BodyIndex index : std::span(state.moved_bodies).first(state.moved_body_count)) {
    starts_[index] = {};
  }
}

}  // namespace tickarena::physics
