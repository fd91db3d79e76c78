#pragma once

#include <cstdint>
#include <span>
#include <vector>

#include "simulation/physics/contact_graph.hpp"

namespace tickarena::physics {

struct Workspace;

/// Finds the islands of a step in one pass, and selects each one's method from its own state.
class IslandTable {
 public:
  struct Island {
    uint16_t contact_count = 0;
    uint8_t flags = 0;
    /// Per solver pass. Zero for a precise island, which MechanismSelector classifies.
    uint8_t iteration_count = 0;
    /// The heads of its lists of contacts and joints.
    uint16_t last_contact_index = kNoIndex;
    uint16_t last_joint_index = kNoIndex;
  };

  /// The bits of Island::flags.
  static constexpr uint8_t kNeedsPrecision = 1;
  static constexpr uint8_t kIsProjectable = 2;
  static constexpr uint8_t kHasKinematicBody = 4;
  static constexpr uint8_t kIsCoupled = 8;
  static constexpr uint8_t kHasImpact = 16;

  /// On a damped floor, an island with more contacts gets stiff contacts instead of exact impacts.
  static constexpr uint32_t kSmallContactCountMax = 64;

  IslandTable();

  /// Precedes the first find_islands() of a step. Records the impacts in
  /// Workspace::closing_contacts.
  void find_impacts(const State& state, Workspace& workspace);
  /// Also fills Workspace::partition.
  void find_islands(const State& state, Workspace& workspace);

  [[nodiscard]] uint16_t get_root(uint32_t contact_index) const {
    return contact_roots_[contact_index];
  }
  [[nodiscard]] Island get_island(uint32_t contact_index) const {
    return islands_[get_root(contact_index)];
  }
  [[nodiscard]] std::span<const BodyIndex> get_precise_bodies() const { return precise_bodies_; }
  [[nodiscard]] std::span<const uint32_t> get_precise_contacts() const { return precise_contacts_; }
  /// Returns the contacts of the islands that are not precise, but whose impacts ImpactSolver
  /// solves.
  [[nodiscard]] std::span<const uint32_t> get_struck_contacts() const { return struck_contacts_; }
  [[nodiscard]] uint16_t get_joint_root(uint32_t joint_index) const {
    return joint_roots_[joint_index];
  }
  /// Returns true if IslandProjector may correct the island of `root`.
  [[nodiscard]] bool is_projectable(uint32_t root) const {
    return (islands_[root].flags & kIsProjectable) != 0;
  }
  [[nodiscard]] bool has_projectable_island() const { return has_projectable_island_; }

  template <typename Visitor>
  void for_each_contact(uint32_t root, const Visitor& visit) const {
    for (uint32_t index = islands_[root].last_contact_index; index != kNoIndex;
         index = previous_contact_indices_[index]) {
      visit(index);
    }
  }
  template <typename Visitor>
  void for_each_joint(uint32_t root, const Visitor& visit) const {
    for (uint32_t index = islands_[root].last_joint_index; index != kNoIndex;
         index = previous_joint_indices_[index]) {
      visit(index);
    }
  }

 private:
  /// Fills `struck_contacts_`.
  void select_struck_islands(const State& state, Workspace& workspace);

  std::vector<uint32_t> impact_contacts_;
  /// `impact_contacts_` has one contact of each selected island. When a distant island makes
  /// ContactRefresher repeat find_islands(), that selection must not change.
  bool is_selection_final_ = false;
  std::vector<uint32_t> struck_contacts_;
  std::vector<uint16_t> previous_contact_indices_;
  std::vector<uint16_t> previous_joint_indices_ = std::vector<uint16_t>(kJointCountMax);
  std::vector<uint16_t> joint_roots_ = std::vector<uint16_t>(kJointCountMax);
  bool has_projectable_island_ = false;
  std::vector<Island> islands_ = std::vector<Island>(kBodyCountMax);
  std::vector<uint16_t> contact_roots_;
  std::vector<uint16_t> roots_ = std::vector<uint16_t>(kBodyCountMax + 1);
  std::vector<BodyIndex> precise_bodies_;
  std::vector<uint32_t> precise_contacts_;
};

}  // namespace tickarena::physics
