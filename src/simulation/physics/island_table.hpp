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
  };

  /// The bits of Island::flags.
  static constexpr uint8_t kNeedsPrecision = 1;
  static constexpr uint8_t kHasImpact = 2;
  static constexpr uint8_t kHasKinematicBody = 4;
  static constexpr uint8_t kIsCoupled = 8;

  IslandTable();

  /// Also fills Workspace::partition.
  void find_islands(const State& state, Workspace& workspace);
  /// Lists every body and contact as precise, for versions without Rules::has_island_table.
  void select_all(const State& state, const ContactGraph& graph);

  [[nodiscard]] uint16_t get_root(uint32_t contact_index) const {
    return contact_roots_[contact_index];
  }
  [[nodiscard]] Island get_island(uint32_t contact_index) const {
    return islands_[get_root(contact_index)];
  }
  [[nodiscard]] std::span<const BodyIndex> get_precise_bodies() const { return precise_bodies_; }
  [[nodiscard]] std::span<const uint32_t> get_precise_contacts() const { return precise_contacts_; }

 private:
  std::vector<Island> islands_ = std::vector<Island>(kBodyCountMax);
  std::vector<uint16_t> contact_roots_;
  std::vector<uint16_t> roots_ = std::vector<uint16_t>(kBodyCountMax + 1);
  std::vector<BodyIndex> precise_bodies_;
  std::vector<uint32_t> precise_contacts_;
};

}  // namespace tickarena::physics
