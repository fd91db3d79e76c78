#pragma once

#include <algorithm>
#include <array>
#include <cstdint>
#include <span>
#include <vector>

#include "simulation/physics/bit_set.hpp"
#include "simulation/physics/box_tree.hpp"
#include "simulation/physics/engine.hpp"
#include "simulation/physics/id_table.hpp"
#include "simulation/physics/key_set.hpp"
#include "simulation/physics/parameters.hpp"

/// The data of an engine. Fields marked "derived" are recomputed on load; all others are saved and
/// hashed. The kernels load each struct of four 32-bit fields as one row.
namespace tickarena::physics {

inline constexpr uint16_t kNoIndex = UINT16_MAX;
inline constexpr int kInverseRadiusFractionBits = 24;

struct Transform {
  Vector2 position;
  /// Derived: the Q1.30 cosine and sine of Motion::angle.
  Vector2 rotation;
};

/// Spin is angular velocity times the radius of gyration. In that unit rotation shares the format
/// of linear velocity, and no inertia, whose range exceeds 32 bits, appears in the solver.
struct Motion {
  Vector2 velocity;
  Fixed spin = 0;
  Angle angle = 0;
};

/// A linear and a spin component.
struct Twist {
  Vector2 linear;
  Fixed spin = 0;
  int32_t padding = 0;
};

struct Extent {
  /// (radius, 0) for a circle. For a polygon, derived: the greatest coordinate magnitudes.
  Vector2 half_extents;
  /// Derived: 1 / radius of gyration in Q7.24; zero for a static body.
  int32_t inverse_gyration_radius = 0;
  /// Derived: the speed of the farthest point per unit of spin; below 3.
  Fixed spin_leverage = 0;
};

struct Activity {
  /// The change per substep that the forces of the next step cause.
  Vector2 velocity_change;
  Fixed spin_change = 0;
  /// Consecutive slow steps, at most kRestStepCount.
  uint8_t rest_step_count = 0;
  /// The same by the stricter bound that applies outside piles.
  uint8_t strict_rest_step_count = 0;
  /// 1/64 of the greatest speed since the body woke or its velocity was set, as a Fixed that
  /// saturates.
  uint16_t negligible_speed = 0;

  void reset_rest_counts() { rest_step_count = strict_rest_step_count = 0; }
};

struct alignas(64) Body {
  Transform transform;
  Motion motion;
  Extent extent;
  Activity activity;
};

/// Derived.
struct Traits {
  /// The radius of the largest circle around the center that lies inside the shape.
  Fixed inner_radius = 0;
  Fixed spin_max = 0;
  /// All bits are set for a dynamic body.
  int32_t dynamic_mask = 0;
  Fixed gyration_radius = 0;
};

struct BodyBounds {
  /// Encloses the shape for the next step, with a margin so that it rarely changes.
  Box box;
  Traits traits;
};

struct BodyProperties {
  /// Derived: kg in Q35.28.
  int64_t mass = 0;
  /// For EnergyGuard: twice the energy per unit mass that the body's island has regained since its
  /// minimum, as the square of a Fixed velocity. Negative while it may rise out of an initial
  /// overlap.
  int64_t energy_surplus = kInitialEnergySurplus;
  /// In the same unit; see energy_reserve.hpp.
  int64_t energy_reserve = kUnsettledEnergyReserve;
  /// Zero if the index is free.
  BodyId id;
  Fixed density = 0;
  Fixed friction = 0;
  Fixed restitution = 0;
  /// Derived.
  Fixed friction_square_root = 0;
  BodyType type = BodyType::kStatic;
  ShapeType shape_type = ShapeType::kCircle;
  /// A sleeping island is a circular list; kNoIndex for other bodies.
  uint16_t next_in_island = kNoIndex;
  /// Derived, like the fields below: an index into State::polygons.
  uint16_t polygon_index = kNoIndex;
  /// The head of a list in no defined order.
  uint16_t first_joint_index = kNoIndex;
  uint16_t joint_count = 0;
  uint16_t pair_count = 0;
};

/// Has no initializers, because the narrow phase declares arrays of these that it rarely fills.
struct Polygon {
  struct Edge {
    int32_t start_x;
    int32_t start_y;
    /// Derived: the Q1.30 outward normal.
    int32_t normal_x;
    int32_t normal_y;

    [[nodiscard]] Vector2 get_start() const { return {start_x, start_y}; }
    [[nodiscard]] Vector2 get_normal() const { return {normal_x, normal_y}; }
  };

  [[nodiscard]] std::span<const Edge> get_edges() const {
    return std::span(edges).first(vertex_count);
  }

  /// The unused elements repeat the first.
  std::array<Edge, kPolygonVertexCountMax> edges;
  uint32_t vertex_count;
};

/// Two bodies whose boxes overlap or recently did. At least one is awake and one is dynamic. Body A
/// has the greater shape type, or else the lower id, unless the pair predates an upgrade.
struct Pair {
  uint16_t index_a = 0;
  uint16_t index_b = 0;
  /// The impulses of the last substep, for warm starting; zero while the shapes are apart.
  int32_t tangent_impulse = 0;
  std::array<int32_t, 2> normal_impulses{};
};

/// Derived.
struct PairMaterial {
  /// Body A's Q1.30 share of a change in relative velocity; 0 or 1 only if one body is not dynamic.
  int32_t share_a = 0;
  Fixed friction = 0;
  Fixed restitution = 0;
  /// All bits are set if one body is not dynamic.
  int32_t immovable_mask = 0;
};

enum class PairKind : uint8_t { kCircles, kBoxAndCircle, kPolygonAndCircle, kBoxes, kPolygons };
inline constexpr uint32_t kPairKindCount = 5;

constexpr int get_point_count(PairKind kind) {
  return kind < PairKind::kBoxes ? 1 : 2;
}

/// The pairs of one PairKind in order of creation, which decides the order of solving.
struct PairList {
  std::vector<Pair> pairs;
  std::vector<PairMaterial> materials;
};

inline constexpr uint32_t kJointRowCountMax = 5;
inline constexpr int kStiffnessFractionBits = 23;

/// A spring and damper, integrated implicitly: the new impulse is
/// `retention` * (old impulse - mass * velocity) - `stiffness` * mass * position error.
struct Softness {
  /// Q1.30.
  int32_t retention = 0;
  /// 1/s in Q8.23.
  int32_t stiffness = 0;
};

/// Derived.
struct JointConstants {
  /// As in PairMaterial.
  int32_t share_a = 0;
  /// The Q1.30 square roots of the shares of bodies A and B.
  std::array<int32_t, 2> share_roots{};
  /// Converts an angular velocity to the unit of the other constraints, m/s.
  Fixed angular_length = 0;
  /// The Q1.30 direction of a linear constraint, fixed to body A or to body B.
  Vector2 axis;
  bool is_axis_on_b = false;
  Precise motor_impulse_max = 0;
  /// The definition's values, in m/s and m.
  Fixed motor_speed = 0;
  Fixed lower_limit = 0;
  Fixed upper_limit = 0;
  /// Stable in any network of joints.
  Softness softness;
  /// The same for a spring in MechanismSolver, where the force uses the middle of the substep.
  Softness midpoint_softness;
  /// Accurate, but stable only while neither body has more than `exact_joint_count_max` joints.
  Softness exact_softness;
  uint32_t exact_joint_count_max = 0;
};

struct Joint {
  /// Zero if the index is free.
  JointId id;
  JointDefinition definition;
  /// The angle of body B relative to body A at creation.
  Angle reference_angle = 0;
  std::array<int32_t, kJointRowCountMax> impulses{};
  /// Derived, like the fields below: bodies A and B.
  std::array<uint16_t, 2> body_indices{};
  /// The next joint of body A and of body B.
  std::array<uint16_t, 2> next_joint_indices{};
  JointConstants constants;
};

using BodySet = BitSet<kBodyCountMax>;
using JointSet = BitSet<kJointCountMax>;

/// The fields that every step reads come first, ahead of the bit sets, so that they share a few
/// cache lines.
struct alignas(64) State {
  Settings settings;
  EngineVersion version = kEngineVersion;
  uint64_t step_count = 0;
  uint32_t contact_count = 0;
  /// See Engine::get_stalled_island_count(). Neither saved nor hashed, because no step reads it.
  uint16_t stalled_island_count = 0;
  /// True if the next step must delete pairs of removed or newly jointed bodies.
  bool has_obsolete_pairs = false;

  std::vector<Body> bodies;
  std::vector<BodyBounds> bounds;
  std::vector<BodyProperties> properties;
  /// Derived, and valid unless the body is awake; see resting_digest.hpp.
  std::vector<uint32_t> resting_digests;
  std::vector<Polygon> polygons;
  std::vector<uint16_t> free_polygon_indices;
  std::array<PairList, kPairKindCount> pair_lists;
  std::vector<Joint> joints;

  /// Derived, like the five fields below.
  BoxTree tree;
  KeySet pair_keys;
  /// The wrapping sum of the hashes of the definitions of all bodies and joints, and of the
  /// variable fields of those that are not awake.
  uint64_t resting_hash = 0;
  /// Zero unless a resting body has failed its verification.
  mutable uint64_t corruption_hash = 0;
  /// The awake bodies of the last step. The last one repeats to fill the widest vector.
  std::vector<BodyIndex> moved_bodies;
  uint32_t moved_body_count = 0;

  IdTable<BodyId, kBodyCountMax> body_ids;
  IdTable<JointId, kJointCountMax> joint_ids;
  BodySet awake_bodies;
  /// Derived: the existing bodies that are neither awake nor static.
  BodySet sleeping_bodies;
  /// Awake bodies that may lack pairs.
  BodySet unpaired_bodies;
  /// Indices whose pairs belong to a removed or relocated body. The next step deletes those pairs.
  BodySet vacated_indices;
  /// Bodies that lay in a pile at an upgrade from engine version 1 or 2, and have been slow
  /// since. Their overlaps are those of soft contacts, so stiff ones would lift the pile.
  BodySet soft_bodies;
  /// Bodies whose contacts and joints do not correct position errors; see energy_reserve.hpp.
  BodySet uncorrected_bodies;
  /// Derived.
  JointSet awake_joints;
};

/// Sorts `indices` into State::properties or State::joints in the order of creation. No result may
/// depend on the order of the indices themselves, because a distant removal frees a lower one.
template <typename Record>
void sort_by_id(std::span<uint16_t> indices, const std::vector<Record>& records) {
  const auto get_id = [&](uint16_t index) { return records[index].id.value; };
  if (!std::ranges::is_sorted(indices, {}, get_id)) {
    std::ranges::sort(indices, {}, get_id);
  }
}

/// Returns a Q1.30 value that is evenly distributed over (-1/2, 1/2) from step to step, and over
/// the values of `substep`. Added before rounding, it makes a fraction of a unit count on average.
inline int32_t compute_dither(const State& state, int substep = 0) {
  constexpr uint32_t kGoldenRatio = 0x9E3779B9;
  return (static_cast<int32_t>(state.step_count * kGoldenRatio + uint64_t{kQuarterTurn} * substep) /
          4) |
         1;
}

}  // namespace tickarena::physics
