#pragma once

#include <array>
#include <bit>
#include <cstdint>
#include <span>
#include <utility>
#include <vector>

#include "simulation/physics/state.hpp"

namespace tickarena::physics {

/// Lever arms are divided by the body's radius of gyration and are in Q3.28.
inline constexpr int kArmFractionBits = 28;

/// Separations are limited to this; it exceeds the distance by which two bodies approach in a step.
inline constexpr Fixed kSeparationMax = to_fixed(6);

/// The initial capacity of each list that selects some contacts of a step.
inline constexpr size_t kContactListCapacity = 1024;

/// Indices into ContactGraph::get_contacts().
using ContactSet = BitSet<kPairCountMax>;

/// The geometry of a contact. The tangent is the normal rotated by a quarter turn. Both points lie
/// on one line, so one friction constraint serves them; they are ordered along the tangent, so an
/// impulse carries over to the next step without feature ids.
struct Manifold {
  struct Frame {
    /// Q1.30, from body A to body B.
    Vector2 normal;
    int32_t tangent_arm_a = 0;
    int32_t tangent_arm_b = 0;
  };

  struct Point {
    /// Negative if the shapes overlap.
    Fixed separation = 0;
    int32_t arm_a = 0;
    int32_t arm_b = 0;
    /// The substep from which a contact of one point no longer exists, or zero.
    int16_t release_substep = 0;
    /// 1 in the first point if ImpactSolver handles the contact even without restitution, and -1 if
    /// it does not even with restitution.
    int16_t is_exact_impact = 0;
  };

  Frame frame;
  Point first_point;
  Point second_point;
};

/// The contacts of one step, colored so that no two of one color share a dynamic body. Contacts of
/// one color commute, so the result does not depend on how many are solved at once.
class ContactGraph {
 public:
  /// The colors that contacts between two dynamic bodies take first.
  static constexpr int32_t kDynamicColors = 0xFF;

  /// The kernels load it as the first half of a row.
  struct Contact {
    uint16_t index_a;
    uint16_t index_b;
    uint16_t pair_index;
    uint16_t pair_kind;
  };

  /// The contacts of one color.
  struct Group {
    /// Lower colors are solved first.
    uint32_t color;
    /// The first contacts have two points, and the others one.
    uint32_t two_point_count;
    /// Indices into get_contacts().
    std::span<const uint16_t> contact_indices;
  };

  /// Ensures room for `count` more contacts and for one manifold that is never read.
  void reserve(uint32_t count);

  /// Returns the index of the new contact, whose manifold the caller must write. `is_open`
  /// predicts that its gap stays open.
  uint32_t add_contact(PairKind kind, uint32_t pair_index, const Pair& pair, int32_t share_a,
                       bool is_open) {
    const uint32_t mask_a = share_a == 0 ? 0 : UINT32_MAX;
    const uint32_t mask_b = share_a == kUnitOne ? 0 : UINT32_MAX;
    uint32_t& colors_a = used_colors_[pair.index_a];
    uint32_t& colors_b = used_colors_[pair.index_b];
    const uint32_t free_colors = ~(colors_a | colors_b);
    uint32_t color = 0;
    if (free_colors != 0) [[likely]] {
      // Contacts with immovable bodies take the last colors, so that they are solved last.
      const uint32_t bit_index = (mask_a & mask_b) != 0 ? std::countr_zero(free_colors)
                                                        : 31 - std::countl_zero(free_colors);
      colors_a |= (1U << bit_index) & mask_a;
      colors_b |= (1U << bit_index) & mask_b;
      new_colors_ |= 1U << bit_index;
      color = kOverflowColorCount + bit_index;
    } else {
      color = assign_overflow_color(pair, share_a);
    }
    const uint32_t group_index =
        kBucketsPerColor * color + ((is_open ? 1 : 0) ^ (get_point_count(kind) == 2 ? 0 : 3));
    ++group_sizes_[group_index];
    contacts_[contact_count_] = {pair.index_a, pair.index_b, static_cast<uint16_t>(pair_index),
                                 static_cast<uint16_t>(kind)};
    group_indices_[contact_count_] = static_cast<uint16_t>(group_index);
    const uint32_t link = 2 * (contact_count_ + 1);
    next_links_[link] = std::exchange(first_links_[pair.index_a], link & mask_a);
    next_links_[link + 1] = std::exchange(first_links_[pair.index_b], (link + 1) & mask_b);
    return contact_count_++;
  }

  /// Returns the non-empty groups of the contacts that were added since the last call, by ascending
  /// color. `order` has the index of each of those, and affects only which ones share a batch.
  std::span<const Group> build_groups(std::span<const uint16_t> order);

  /// `awake_bodies` must include every dynamic body that has a contact.
  void clear(std::span<const BodyIndex> awake_bodies);

  /// Returns a non-zero value if the body has a contact. It is negative, as an int32_t, if the body
  /// touches an immovable body.
  [[nodiscard]] const uint32_t& get_used_colors(BodyIndex index) const {
    return used_colors_[index];
  }
  [[nodiscard]] bool has_two_immovable_contacts(BodyIndex index) const {
    return (used_colors_[index] & (1U << 30)) != 0;
  }
  [[nodiscard]] std::span<const Contact> get_contacts() const {
    return std::span(contacts_).first(contact_count_);
  }
  [[nodiscard]] std::span<Manifold> get_manifolds() { return manifolds_; }
  [[nodiscard]] std::span<const Manifold> get_manifolds() const { return manifolds_; }

  /// Visits the contact indices of a dynamic body in descending order.
  template <typename Visitor>
  void for_each_contact(BodyIndex index, const Visitor& visit) const {
    for (uint32_t link = first_links_[index]; link != 0; link = next_links_[link]) {
      visit(link / 2 - 1);
    }
  }

  /// Returns false for a contact that has found no color.
  [[nodiscard]] bool is_solved(uint32_t contact_index) const {
    return group_indices_[contact_index] < kBucketsPerColor * kUnsolvedColor;
  }

  /// Keeps a copy of the contact's manifold, which is about to get the geometry of the middle of
  /// the step.
  void save_start_manifold(uint32_t contact_index);
  /// Returns that copy, or else the manifold.
  [[nodiscard]] const Manifold& get_start_manifold(uint32_t contact_index) const {
    return (midstep_contacts_.contains(contact_index) ? start_manifolds_
                                                      : manifolds_)[contact_index];
  }
  /// Also discards that copy.
  void replace_manifold(uint32_t contact_index, const Manifold& manifold) {
    manifolds_[contact_index] = manifold;
    midstep_contacts_.erase(contact_index);
  }

 private:
  /// Colors for the contacts of bodies that have used all 32 regular ones. A contact that finds
  /// none of these either is left unsolved.
  static constexpr uint32_t kOverflowColorCount = 480;
  static constexpr uint32_t kUnsolvedColor = kOverflowColorCount + 32;

  /// Closed and open contacts of two points, then open and closed ones of one point. Adjacent open
  /// contacts fill batches that the solver skips.
  static constexpr uint32_t kBucketsPerColor = 4;

  uint32_t assign_overflow_color(const Pair& pair, int32_t share_a);

  std::vector<Contact> contacts_;
  std::vector<uint16_t> group_indices_;
  std::vector<Manifold> manifolds_;
  uint32_t contact_count_ = 0;
  /// Valid for `midstep_contacts_`.
  std::vector<Manifold> start_manifolds_;
  ContactSet midstep_contacts_;
  /// The contact list of each dynamic body. A link is 2 * (contact index + 1) + side, or 0 at the
  /// end.
  std::vector<uint32_t> first_links_ = std::vector<uint32_t>(kBodyCountMax);
  std::vector<uint32_t> next_links_;
  /// Padded, so that a kernel can load each element as the start of a row of four.
  std::vector<uint32_t> used_colors_ = std::vector<uint32_t>(kBodyCountMax + 3);
  std::vector<uint16_t> next_overflow_colors_ = std::vector<uint16_t>(kBodyCountMax);
  uint32_t used_overflow_color_count_ = 0;
  /// One bit per regular color that has received a contact since build_groups().
  uint32_t new_colors_ = 0;
  std::array<uint32_t, size_t{kBucketsPerColor} * (kUnsolvedColor + 1)> group_sizes_{};
  std::vector<uint16_t> sorted_contact_indices_;
  std::vector<Group> groups_;
};

inline const PairMaterial& get_material(const State& state, ContactGraph::Contact contact) {
  return state.pair_lists[contact.pair_kind].materials[contact.pair_index];
}

/// Returns true if one of the contact's dynamic bodies has a joint.
inline bool has_jointed_body(const State& state, ContactGraph::Contact contact) {
  const auto is_jointed = [&](BodyIndex index) {
    const BodyProperties& properties = state.properties[index];
    return properties.type == BodyType::kDynamic && properties.joint_count != 0;
  };
  return is_jointed(contact.index_a) || is_jointed(contact.index_b);
}

inline Fixed get_least_separation(ContactGraph::Contact contact, const Manifold& manifold) {
  // A branch would be mispredicted in the lists of an island.
  const std::array separations{manifold.first_point.separation, manifold.second_point.separation};
  return std::min(separations[0],
                  separations[get_point_count(static_cast<PairKind>(contact.pair_kind)) - 1]);
}

/// Returns the speed at which the centers approach along the normal.
inline Fixed compute_approach_speed(const State& state, ContactGraph::Contact contact,
                                    const Manifold& manifold) {
  return project(
      state.bodies[contact.index_a].motion.velocity - state.bodies[contact.index_b].motion.velocity,
      manifold.frame.normal);
}

}  // namespace tickarena::physics
