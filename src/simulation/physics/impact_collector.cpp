#include "simulation/physics/impact_collector.hpp"

#include <algorithm>
#include <cstdlib>
#include <optional>
#include <tuple>

#include "simulation/physics/joint_solver.hpp"
#include "simulation/physics/joints.hpp"
#include "simulation/physics/pendulums.hpp"
#include "simulation/physics/workspace.hpp"

namespace tickarena::physics {
namespace {

constexpr int64_t kImpactSetupCost = 3;
/// A contact carries a resting body below this separation and this speed.
constexpr Fixed kSupportDistanceMax = to_fixed(0.0005);
constexpr Fixed kSupportSpeedMax = to_fixed(0.1);
constexpr size_t kSupportCountMax = 32;
/// Impacts coincide if the later one has at most this gap, per substep duration, when the earlier
/// one happens. The second value is for bodies with edges.
constexpr Fixed kCoincidentGapMax = to_fixed(0.0001 * kSubstepsPerSecond);
constexpr Fixed kCoincidentEdgeGapMax = to_fixed(0.001 * kSubstepsPerSecond);
/// Bodies with at most this gap, per substep duration, are pushed together.
constexpr Fixed kTouchingGapMax = to_fixed(0.00005 * kSubstepsPerSecond);

/// Returns the row of `source` if it can resist an impact. A motor can resist with the impulse
/// that it has for one step.
std::optional<JointImpactRow> make_joint_row(const Workspace& workspace, const SourceRow& source) {
  JointImpactRow row{source.constraint, -DirectSolver::kImpulseMax, DirectSolver::kImpulseMax};
  row.constraint.impulse = 0;
  const Fixed velocity = row.constraint.target_velocity =
      compute_row_velocity(row.constraint, workspace);
  if (source.kind == RowKind::kRigid) {
    return row;
  }
  if (source.impulse_max == 0) {
    return std::nullopt;
  }
  if (source.kind == RowKind::kMotor) {
    const int64_t limit =
        std::clamp<int64_t>(kSubstepCount * source.impulse_max, 0, DirectSolver::kImpulseMax);
    return JointImpactRow{row.constraint, -limit, limit, true};
  }
  if (source.kind == RowKind::kLimit && source.error < kSupportDistanceMax &&
      std::abs(velocity) <= kSupportSpeedMax) {
    row.constraint.target_velocity = std::min(-velocity, 0);
    row.impulse_min = 0;
    return row;
  }
  return std::nullopt;
}

bool has_rigid_joint(const State& state, BodyIndex index) {
  bool is_found = false;
  for_each_joint(state, index, [&](uint32_t joint_index) {
    is_found |= state.joints[joint_index].definition.type != JointType::kSpring;
  });
  return is_found;
}

/// Returns true if the body's joints only guide it along a fixed straight line.
bool is_free_slider(const State& state, BodyIndex index) {
  bool is_free = true;
  for_each_joint(state, index, [&](uint32_t joint_index) {
    const Joint& joint = state.joints[joint_index];
    const BodyIndex other_index = joint.body_indices[joint.body_indices[0] == index ? 1 : 0];
    is_free &= joint.definition.type == JointType::kPrismatic &&
               joint.definition.motor_force_max == 0 &&
               state.properties[other_index].type == BodyType::kStatic;
  });
  return is_free;
}

/// Returns an impact without points.
Impact make_impact(const State& state, Workspace& workspace, uint32_t contact_index) {
  const ContactGraph::Contact contact = workspace.graph.get_contacts()[contact_index];
  const Manifold::Frame& frame = workspace.graph.get_manifolds()[contact_index].frame;
  const PairMaterial& material = state.pair_lists[contact.pair_kind].materials[contact.pair_index];
  ConstraintRow tangent = make_tangent_row(contact, material.share_a, frame);
  tangent.target_velocity = -compute_row_velocity(tangent, workspace);
  return {.tangent = tangent, .friction = material.friction};
}

ConstraintRow& add_normal_row(const Manifold::Point& point, Impact& impact) {
  return impact.normals[impact.point_count++] = make_normal_row(impact.tangent, point);
}

/// Returns an inelastic impact of the contact's points for which `is_touching(point, row)` holds.
/// It has no points unless all of those are at rest.
template <typename Predicate>
Impact make_support(const State& state, Workspace& workspace, uint32_t contact_index, Fixed delay,
                    const Predicate& is_touching) {
  const ContactGraph::Contact contact = workspace.graph.get_contacts()[contact_index];
  const Manifold& manifold = workspace.graph.get_manifolds()[contact_index];
  Impact support = make_impact(state, workspace, contact_index);
  for (int index = 0; index < get_point_count(static_cast<PairKind>(contact.pair_kind)); ++index) {
    const Manifold::Point& point = index == 0 ? manifold.first_point : manifold.second_point;
    if (is_touching(point, make_normal_row(support.tangent, point))) {
      ConstraintRow& row = add_normal_row(point, support);
      const Fixed velocity = compute_row_velocity(row, workspace);
      if (std::abs(velocity) > kSupportSpeedMax) {
        return {};
      }
      row.target_velocity = std::min(-velocity, 0);
    }
  }
  support.is_support = true;
  support.delay = delay;
  return support;
}

/// The support of a body that has just woken has no impulse yet, so the body was predicted to fall.
/// Removes that acceleration along `support_normal` from the body's `impacts`, once for each.
void cancel_predicted_fall(const Settings& settings, const Workspace& workspace, BodyIndex index,
                           Vector2 support_normal, std::span<Impact> impacts) {
  const Vector2 fall = workspace.solver_bodies[index].velocity.linear;
  const Vector2 gravity = scale(settings.gravity, kSubstepDuration);
  // The tolerance covers damping.
  if (workspace.impact_bodies[index].velocity.linear != Vector2{} ||
      dot(fall - gravity, fall - gravity) > dot(gravity, gravity) / 64) {
    return;
  }
  const int64_t normal_fall = dot(fall, support_normal) / kFixedOne;
  for (Impact& impact : impacts) {
    const auto [index_a, index_b] = impact.tangent.body_indices;
    if (index != index_a && index != index_b) {
      continue;
    }
    const int64_t cosine = dot(support_normal, impact.normals[0].direction) / kFixedOne;
    const int64_t change = (index == index_a ? -normal_fall : normal_fall) * cosine / kFixedOne *
                           std::exchange(impact.acceleration_factor, 0) / kFixedOne;
    for (ConstraintRow& row : impact.normals) {
      row.target_velocity = clamp_magnitude(row.target_velocity + change, kImpactValueMax);
    }
  }
}

}  // namespace

ImpactCollector::ImpactCollector(ImpactRound& round, ImpactTimes& times)
    : round_(round), times_(times) {
  joint_indices_.reserve(kJointCountMax);
}

void ImpactCollector::add_body(const Workspace& workspace, BodyIndex index, Fixed delay) {
  times_.last_delays[index] = std::max(delay, times_.get_last_delay(index));
  if (!times_.struck_bodies.contains(index)) {
    times_.displacements[index] = {};
  }
  times_.struck_bodies.insert(index);
  round_.struck_bodies.insert(index);
  round_.initial_velocities.emplace_back(index, workspace.impact_bodies[index].velocity);
}

Fixed ImpactCollector::find_delay(BodyIndex index) const {
  return std::ranges::find_if(round_.impacts,
                              [&](const Impact& impact) {
                                return std::ranges::count(impact.tangent.body_indices, index) != 0;
                              })
      ->delay;
}

void ImpactCollector::collect_earliest_impacts(const State& state, Workspace& workspace,
                                               std::span<ImminentImpact> imminent_impacts) {
  std::ranges::sort(imminent_impacts, {}, [](const ImminentImpact& impact) {
    return std::tuple(!impact.is_closing(), impact.delay, impact.contact_index);
  });
  // An impact may also affect bodies that it does not touch yet. Waiting for it takes more rounds.
  const bool is_serial = imminent_impacts.size() <= 2 * kCrowdImpactCount &&

                         round_.budget > 3 * kImpactBudget / 4;
  waiting_bodies_.clear();
  for (const ImminentImpact& impact : imminent_impacts) {
    const ContactGraph::Contact contact = workspace.graph.get_contacts()[impact.contact_index];
    const auto is_coincident = [&](Fixed earlier_delay) {
      const int64_t speed = std::max(impact.points[0].speed, impact.points[1].speed);
      return (impact.delay - earlier_delay) * speed / kFixedOne <=
             (get_point_count(static_cast<PairKind>(contact.pair_kind)) == 2 ? kCoincidentEdgeGapMax
                                                                             : kCoincidentGapMax);
    };
    std::optional<Fixed> struck_delay;
    bool is_waiting = false;
    for (const BodyIndex index : {contact.index_a, contact.index_b}) {
      is_waiting |= waiting_bodies_.contains(index);
      if (round_.struck_bodies.contains(index)) {
        struck_delay = times_.last_delays[index];
        is_waiting |= !is_coincident(*struck_delay);
      }
    }
    if (!struck_delay) {
      if (!impact.is_closing()) {
        continue;
      }
      is_waiting |= is_serial && !round_.impacts.empty() && !is_coincident(round_.impacts[0].delay);
    }
    if (!is_waiting) {
      append_impact(state, workspace, impact.contact_index, impact.points,
                    struck_delay.value_or(impact.delay));
      continue;
    }
    for (const BodyIndex index : {contact.index_a, contact.index_b}) {
      if (state.properties[index].type == BodyType::kDynamic &&
          !round_.struck_bodies.contains(index)) {
        waiting_bodies_.insert(index);
      }
    }
  }
  round_.budget -= std::ssize(imminent_impacts) / 2;
}

void ImpactCollector::append_impact(const State& state, Workspace& workspace,
                                    uint32_t contact_index,
                                    const std::array<ImpactPoint, 2>& points, Fixed delay) {
  if (!round_.has_budget()) {
    return;
  }
  round_.budget -= kImpactSetupCost;
  const ContactGraph::Contact contact = workspace.graph.get_contacts()[contact_index];
  const Manifold& manifold = workspace.graph.get_manifolds()[contact_index];
  const PairMaterial& material = state.pair_lists[contact.pair_kind].materials[contact.pair_index];
  bool is_pendulum_bounce = false;
  for (const BodyIndex index : {contact.index_a, contact.index_b}) {
    const BodyProperties& properties = state.properties[index];
    if (properties.type != BodyType::kDynamic || properties.joint_count == 0) {
      continue;
    }
    if (has_rigid_joint(state, index)) {
      round_.coupled_bodies.insert(index);
    }
    if (material.restitution == 0 || is_free_slider(state, index)) {
      continue;
    }
    if (round_.method.is_mechanism &&
        is_pendulum_struck_along_path(state, index, manifold.frame.normal)) {
      is_pendulum_bounce = true;
    } else {
      // A mechanism bounces at once: a kink within a substep would change the energy of its joints.
      delay = 0;
    }
  }
  for (const BodyIndex index : {contact.index_a, contact.index_b}) {
    if (state.properties[index].type != BodyType::kDynamic) {
      continue;
    }
    if (round_.struck_bodies.contains(index)) {
      round_.coupled_bodies.insert(index);
    } else {
      add_body(workspace, index, delay);
    }
  }
  Impact impact = make_impact(state, workspace, contact_index);
  impact.delay = delay;
  impact.is_pendulum_bounce = is_pendulum_bounce;
  impact.restitution = material.restitution;
  impact.acceleration_factor =
      narrow(int64_t{impact.delay} * (kFixedOne + material.restitution) / kFixedOne);
  round_.has_rebound |= material.restitution > 0;
  for (const int index : {0, 1}) {
    if (const ImpactPoint& point = points[index]; point.speed != 0) {
      ConstraintRow& row =
          add_normal_row(index == 0 ? manifold.first_point : manifold.second_point, impact);
      impact.rebound_speeds[impact.point_count - 1] =
          clamp_magnitude(int64_t{point.speed} * material.restitution / kFixedOne, kImpactValueMax);
      // The rebound at the time of impact, extrapolated back to the start of the substep.
      const int64_t gain =
          get_steady_acceleration(state.settings, point) * impact.delay / kFixedOne;
      row.target_velocity = clamp_magnitude(
          (point.speed + gain) * material.restitution / kFixedOne + gain, kImpactValueMax);
    }
  }
  round_.impacts.push_back(impact);
}

void ImpactCollector::add_support(const State& state, Workspace& workspace,
                                  uint32_t contact_index) {
  const ContactGraph::Contact contact = workspace.graph.get_contacts()[contact_index];
  const Manifold& manifold = workspace.graph.get_manifolds()[contact_index];
  const Vector2 gravity = rotate_inverse(state.settings.gravity, manifold.frame.normal);
  const BodyIndex upper_index = gravity.x > 0 ? contact.index_a : contact.index_b;
  const BodyIndex lower_index = gravity.x > 0 ? contact.index_b : contact.index_a;
  if (std::abs(gravity.x) < std::abs(gravity.y) || !round_.struck_bodies.contains(upper_index)) {
    return;
  }
  examined_contacts_.insert(contact_index);
  const Fixed delay = find_delay(upper_index);
  const Impact support = make_support(state, workspace, contact_index, delay,
                                      [](const Manifold::Point& point, const ConstraintRow&) {
                                        return point.separation < kSupportDistanceMax;
                                      });
  if (support.point_count == 0) {
    return;
  }
  cancel_predicted_fall(state.settings, workspace, upper_index, support.normals[0].direction,
                        round_.impacts);
  round_.impacts.push_back(support);
  round_.coupled_bodies.insert(upper_index);
  if (state.properties[lower_index].type == BodyType::kDynamic) {
    round_.coupled_bodies.insert(lower_index);
    if (!round_.struck_bodies.contains(lower_index)) {
      add_body(workspace, lower_index, support.delay);
    }
  }
}

void ImpactCollector::collect_supports(const State& state, Workspace& workspace) {
  examined_contacts_.clear();
  const size_t impact_count_max = round_.impacts.size() + kSupportCountMax;
  for (size_t cursor = 0;
       cursor < round_.initial_velocities.size() && round_.budget > kImpactBudget / 2;) {
    // Each pass examines the contacts of the bodies that the last one has added.
    for (; cursor < round_.initial_velocities.size(); ++cursor) {
      workspace.graph.for_each_contact(round_.initial_velocities[cursor].first,
                                       [&](uint32_t index) { candidate_contacts_.insert(index); });
    }
    round_.budget -= candidate_contacts_.count() / kContactsPerSolve;
    candidate_contacts_.for_each([&](uint32_t index) {
      if (round_.impacts.size() < impact_count_max && !examined_contacts_.contains(index)) {
        add_support(state, workspace, index);
      }
    });
    candidate_contacts_.clear();
  }
}

void ImpactCollector::collect_pushed_bodies(const State& state, Workspace& workspace,
                                            const Island& island) {
  impacted_bodies_.clear();
  pushing_bodies_.clear();
  for (const auto& [index, velocity] : round_.initial_velocities) {
    impacted_bodies_.insert(index);
    pushing_bodies_.insert(index);
  }
  for (const Impact& impact : round_.impacts) {
    if (impact.restitution > 0) {
      pushing_bodies_.erase(impact.tangent.body_indices[0]);
      pushing_bodies_.erase(impact.tangent.body_indices[1]);
    }
  }
  const std::span<const ContactGraph::Contact> contacts = workspace.graph.get_contacts();
  examined_contacts_.clear();
  for (size_t count = 0;
       count != round_.impacts.size() && !pushing_bodies_.is_empty() && round_.has_budget();) {
    round_.budget -= count == 0 ? 0 : 2 * island.contacts.count / kContactsPerSolve;
    count = round_.impacts.size();
    for (const uint32_t index : workspace.island_table.get_contacts(island)) {
      const ContactGraph::Contact contact = contacts[index];
      const bool is_a_pushing =
          pushing_bodies_.contains(contact.index_a) && !impacted_bodies_.contains(contact.index_b);
      const BodyIndex pushing_index = is_a_pushing ? contact.index_a : contact.index_b;
      const BodyIndex pushed_index = is_a_pushing ? contact.index_b : contact.index_a;
      if (pushing_bodies_.contains(pushing_index) && !impacted_bodies_.contains(pushed_index) &&
          !examined_contacts_.contains(index)) {
        examined_contacts_.insert(index);
        if (add_pushed_body(state, workspace, index, pushing_index, pushed_index)) {
          pushing_bodies_.insert(pushed_index);
        }
      }
    }
  }
}

bool ImpactCollector::add_pushed_body(const State& state, Workspace& workspace,
                                      uint32_t contact_index, BodyIndex pushing_index,
                                      BodyIndex pushed_index) {
  const ContactGraph::Contact contact = workspace.graph.get_contacts()[contact_index];
  const PairMaterial& material = state.pair_lists[contact.pair_kind].materials[contact.pair_index];
  const Vector2 gravity = rotate_inverse(
      state.settings.gravity, workspace.graph.get_manifolds()[contact_index].frame.normal);
  if (material.restitution > 0 || material.immovable_mask != 0 ||
      std::abs(gravity.x) > std::abs(gravity.y)) {
    return false;
  }
  const Fixed delay = times_.last_delays[pushing_index];
  const auto is_touching = [&](const Manifold::Point& point, const ConstraintRow& row) {
    return int64_t{point.separation} * kSubstepsPerSecond +
               row.project_twists(workspace.solver_bodies[contact.index_a].displacement,
                                  workspace.solver_bodies[contact.index_b].displacement) +
               int64_t{compute_row_velocity(row, workspace)} * delay / kFixedOne <=
           kTouchingGapMax;
  };
  const Impact support = make_support(state, workspace, contact_index, delay, is_touching);
  if (support.point_count == 0) {
    return false;
  }
  round_.impacts.push_back(support);
  round_.coupled_bodies.insert(pushing_index);
  round_.coupled_bodies.insert(pushed_index);
  if (!round_.struck_bodies.contains(pushed_index)) {
    add_body(workspace, pushed_index, delay);
  }
  return true;
}

void ImpactCollector::collect_joint_rows(const State& state, Workspace& workspace) {
  round_.joint_rows.clear();
  // NOLINTNEXTLINE(modernize-loop-convert): the loop appends to the vector.
  for (size_t cursor = 0; cursor < round_.initial_velocities.size(); ++cursor) {
    for_each_joint(state, round_.initial_velocities[cursor].first, [&](uint32_t joint_index) {
      if (state.joints[joint_index].definition.type == JointType::kSpring) {
        return;
      }
      joints_.insert(joint_index);
      for (const BodyIndex index : state.joints[joint_index].body_indices) {
        if (state.properties[index].type == BodyType::kDynamic &&
            !round_.struck_bodies.contains(index)) {
          add_body(workspace, index, 0);
        }
      }
    });
  }
  joint_indices_.clear();
  joints_.for_each([&](uint32_t index) { joint_indices_.push_back(index); });
  joints_.clear();
  sort_by_id(joint_indices_, state.joints);
  for (const uint32_t joint_index : joint_indices_) {
    const JointRows joint = export_joint_rows(workspace, joint_index);
    for (const SourceRow& source : joint.get_rows()) {
      if (const auto row = make_joint_row(workspace, source)) {
        round_.joint_rows.push_back(*row);
      }
    }
  }
}

void ImpactCollector::collect_round(const State& state, Workspace& workspace, const Island& island,
                                    std::span<ImminentImpact> imminent_impacts) {
  round_.has_rebound = false;
  collect_earliest_impacts(state, workspace, imminent_impacts);
  if (round_.method.has_exact_impacts) {
    collect_pushed_bodies(state, workspace, island);
  }
  const auto is_landing = [](const Impact& impact) {
    return impact.tangent.share_a != 0 && impact.tangent.share_a != kUnitOne;
  };
  if (state.settings.gravity != Vector2{} &&
      (round_.method.has_exact_impacts || round_.method.is_mechanism ||
       (round_.impacts.size() <= kCrowdImpactCount &&
        (round_.has_rebound || std::ranges::any_of(round_.impacts, is_landing))))) {
    collect_supports(state, workspace);
  }
  collect_joint_rows(state, workspace);
}

}  // namespace tickarena::physics
