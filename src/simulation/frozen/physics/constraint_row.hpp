#pragma once

#include <array>
#include <cstdint>
#include <cstdlib>

#include "simulation/frozen/physics/body_partition.hpp"
#include "simulation/frozen/physics/contact_graph.hpp"

namespace tickarena::frozen::physics {

/// One scalar constraint on the velocities of bodies A and B, in Q11.20 except for `share_a`. An
/// impulse changes the velocity of each body by its share.
struct ConstraintRow {
  [[nodiscard]] int64_t get_share(int side) const {
    return side == 0 ? share_a : kUnitOne - share_a;
  }

  [[nodiscard]] BodyIndex get_dynamic_body() const { return body_indices[share_a == 0 ? 1 : 0]; }

  /// Unites bodies A and B if both are dynamic.
  void unite_bodies(BodyPartition& partition) const {
    if (share_a != 0 && share_a != kUnitOne) {
      partition.unite(body_indices[0], body_indices[1]);
    }
  }

  /// Returns the row's velocity if bodies A and B have the velocities `a` and `b`.
  [[nodiscard]] int64_t project_twists(const Twist& a, const Twist& b) const {
    return (dot(b.linear - a.linear, direction) + int64_t{b.spin} * arms[1] -
            int64_t{a.spin} * arms[0]) /
           kFixedOne;
  }

  std::array<uint16_t, 2> body_indices{};
  int32_t share_a = 0;
  Vector2 direction;
  std::array<Fixed, 2> arms{};
  Fixed target_velocity = 0;
  Fixed impulse = 0;
};

/// Returns the mass by which the impulses of `row` are divided.
inline int64_t compute_reduced_mass(const State& state, const ConstraintRow& row) {
  // The greater share has the smaller relative rounding error.
  const int side = row.share_a >= kUnitOne / 2 ? 0 : 1;
  return static_cast<int64_t>(
      (Int128{state.properties[row.body_indices[side]].mass} * row.get_share(side)) >>
      kUnitFractionBits);
}

/// Returns the kinetic energy of a body at `velocity`, as a mass times two Fixed velocities.
inline Int128 compute_kinetic_energy(const State& state, BodyIndex index, const Twist& velocity) {
  return Int128{state.properties[index].mass} *
         ((dot(velocity.linear, velocity.linear) + int64_t{velocity.spin} * velocity.spin) / 2);
}

/// Returns false if another corner or edge touches in `after` than in `before`.
inline bool is_same_feature(const ConstraintRow& before, const ConstraintRow& after) {
  constexpr Fixed kDirectionChangeMax = to_fixed(0.14);
  constexpr Fixed kArmChangeMax = to_fixed(0.25);
  const Vector2 change = after.direction - before.direction;
  return dot(change, change) < int64_t{kDirectionChangeMax} * kDirectionChangeMax &&
         std::abs(after.arms[0] - before.arms[0]) < kArmChangeMax &&
         std::abs(after.arms[1] - before.arms[1]) < kArmChangeMax;
}

enum class RowKind : uint8_t { kRigid, kSpring, kMotor, kLimit, kNormal, kFriction };

/// A row of a joint or contact.
struct SourceRow {
  RowKind kind = RowKind::kRigid;
  /// A motor's speed is its `target_velocity`.
  ConstraintRow constraint;
  /// The position error or the gap. That of a contact is as of the start of the step.
  Fixed error = 0;
  /// As a Fixed. That of a motor may exceed its range.
  int64_t impulse_max = 0;
  /// Of a spring, like the next field.
  Softness softness;
  /// It is too stiff to be integrated explicitly.
  bool is_implicit = false;
  /// Of a rigid row, what rounding has removed from `error`, as a fraction of its last bit. A long
  /// lever on a small body amplifies that bit to 0.1 mm and more.
  Fixed error_fraction = 0;
};

// The following functions round toward zero, so that mirrored contacts give mirrored rows.

constexpr std::array<Fixed, 2> convert_arms(int32_t arm_a, int32_t arm_b) {
  constexpr int32_t kDivisor = (1 << kArmFractionBits) / kFixedOne;
  return {arm_a / kDivisor, arm_b / kDivisor};
}

constexpr ConstraintRow make_tangent_row(ContactGraph::Contact contact, int32_t share_a,
                                         const Manifold::Frame& frame) {
  constexpr int32_t kDivisor = kUnitOne / kFixedOne;
  return {.body_indices = {contact.index_a, contact.index_b},
          .share_a = share_a,
          .direction = rotate_quarter_turn({frame.normal.x / kDivisor, frame.normal.y / kDivisor}),
          .arms = convert_arms(frame.tangent_arm_a, frame.tangent_arm_b)};
}

constexpr ConstraintRow make_normal_row(const ConstraintRow& tangent,
                                        const Manifold::Point& point) {
  return {.body_indices = tangent.body_indices,
          .share_a = tangent.share_a,
          .direction = -rotate_quarter_turn(tangent.direction),
          .arms = convert_arms(point.arm_a, point.arm_b)};
}

/// `row_index` selects the point of a normal row.
constexpr ConstraintRow make_contact_row(ContactGraph::Contact contact, int32_t share_a,
                                         const Manifold& manifold, RowKind kind,
                                         uint32_t row_index) {
  const ConstraintRow tangent = make_tangent_row(contact, share_a, manifold.frame);
  return kind == RowKind::kFriction
             ? tangent
             : make_normal_row(tangent,
                               row_index == 0 ? manifold.first_point : manifold.second_point);
}

}  // namespace tickarena::frozen::physics
