#include "simulation/physics/pendulums.hpp"

#include <algorithm>
#include <cstdlib>

#include "simulation/physics/energy_balance.hpp"
#include "simulation/physics/workspace.hpp"

namespace tickarena::physics {

std::optional<Vector2> find_pendulum_arm(const State& state, BodyIndex index) {
  if (state.properties[index].joint_count != 1) {
    return std::nullopt;
  }
  const Joint& joint = state.joints[state.properties[index].first_joint_index];
  const JointDefinition& definition = joint.definition;
  const int side = joint.body_indices[0] == index ? 0 : 1;
  const std::array anchors{definition.anchor_a, definition.anchor_b};
  const BodyIndex base_index = joint.body_indices[1 - side];
  const bool is_circular =
      definition.type == JointType::kRevolute
          ? !definition.has_limits && definition.motor_force_max == 0
          : definition.type == JointType::kDistance && anchors[side] == Vector2{};
  if (!is_circular || state.properties[base_index].type != BodyType::kStatic) {
    return std::nullopt;
  }
  const auto& base = state.bodies[base_index].transform;
  return state.bodies[index].transform.position - base.position -
         rotate(anchors[1 - side], base.rotation);
}

bool is_pendulum_struck_along_path(const State& state, BodyIndex index, Vector2 normal) {
  const std::optional<Vector2> arm = find_pendulum_arm(state, index);
  return arm && std::abs(dot(*arm, normal)) <= std::abs(dot(*arm, rotate_quarter_turn(normal)));
}

void return_pendulums(const State& state, Workspace& workspace, const ImpactTimes& times,
                      int substep) {
  times.bounced_pendulums.for_each([&](BodyIndex index) {
    const Vector2 arm = find_pendulum_arm(state, index).value_or(Vector2{});
    // In Q1.30. The series are accurate within this bound.
    constexpr int32_t kAngleMax = kUnitOne / 4;
    const auto angle = static_cast<int32_t>(
        std::clamp<Int128>(Int128{dot(rotate_quarter_turn(arm), times.displacements[index])} *
                               kSubstepDuration / (dot(arm, arm) + 1),
                           -kAngleMax, kAngleMax));
    const int32_t square = multiply(angle, angle, kUnitFractionBits);
    const int32_t cosine_change = multiply(square, square, kUnitFractionBits) / 24 - square / 2;
    const int32_t sine = angle - multiply(angle, square, kUnitFractionBits) / 6;
    const Fixed spin_max = state.bounds[index].traits.spin_max;
    Twist& velocity = workspace.impact_bodies[index].velocity;
    const Twist change{scale(velocity.linear, cosine_change) +
                       scale(rotate_quarter_turn(velocity.linear), sine)};
    velocity = add_scaled(velocity, change, kFixedOne, kSpeedMax, spin_max);
    SolverBody& body = workspace.solver_bodies[index];
    body.velocity = add_scaled(body.velocity, change, kFixedOne, kSolverSpeedMax, kSolverSpeedMax);
    const Twist offset{scale(arm, cosine_change) + scale(rotate_quarter_turn(arm), sine - angle)};
    const int32_t substep_count = substep + 2;
    body.displacement =
        add_scaled(body.displacement, offset, int64_t{kSubstepsPerSecond} * kFixedOne,
                   substep_count * kSpeedMax, substep_count * spin_max);
  });
}

}  // namespace tickarena::physics
