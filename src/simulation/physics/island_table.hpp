#pragma once

#include <array>
#include <cstdint>
#include <span>
#include <vector>

#include "simulation/physics/body_partition.hpp"
#include "simulation/physics/contact_graph.hpp"
#include "simulation/physics/index_list.hpp"

namespace tickarena::physics {

/// What an island gets beyond the kernels. select_method() derives it from that island alone.
struct IslandMethod {
  /// The kernels' softest contacts suffice, with this many iterations per pass. If it is zero,
  /// StiffnessSelector decides by the island's size.
  uint8_t soft_iteration_count = 0;
  /// IslandProjector measures the error that the kernels leave, and corrects a large one.
  bool is_projectable : 1 = false;
  /// ImpactSolver solves every impact, with or without restitution, until it converges.
  bool has_exact_impacts : 1 = false;
  /// The geometry of its contacts is updated within the step.
  bool is_refined : 1 = false;
  /// It is refined, has a contact, and nothing in it can do work; see limit_energies().
  bool has_energy_limit : 1 = false;
  /// MechanismSolver integrates it.
  bool is_mechanism : 1 = false;
  /// It is a mechanism now, but a stack that the kernels may solve in another step.
  bool keeps_soft_overlap : 1 = false;
};

/// How much of each of its budgets an island has used, in the unit of that solver.
struct IslandWork {
  /// By substep.
  std::array<int32_t, kSubstepCount> impacts{};
  int32_t refreshes = 0;
  int32_t mechanism = 0;
};

/// Dynamic bodies that contacts and joints connect, or one kinematic body without those.
struct Island {
  IndexList bodies;
  IndexList contacts;
  IndexList joints;
  /// The contacts that have had an imminent impact in this substep; see ImpactQueue.
  IndexList impact_contacts;
  /// One of its contacts is between two dynamic bodies.
  bool is_coupled : 1 = false;
  bool touches_kinematic_body : 1 = false;
  bool touches_turning_kinematic_body : 1 = false;
  /// On a damped floor, the step began with an impact on a group at rest.
  bool is_struck : 1 = false;
  /// In a large island under gravity, the contacts of horizontal or vertical edges at the start of
  /// the step. Zero in engine version 4.
  uint16_t aligned_contact_count = 0;
  IslandMethod method;
  IslandWork work;
};

/// The islands of one step. They are found once, and afterwards only grow or merge. An island is
/// identified by its root, which is the index of one of its bodies.
class IslandTable {
 public:
  /// `joint_indices` has the awake joints in the order of their ids. `partition` is scratch memory.
  void find_islands(const State& state, const ContactGraph& graph,
                    std::span<const uint16_t> joint_indices, BodyPartition& partition);
  /// Adds a body that has woken as an island of its own.
  void add_body(BodyIndex index);
  /// Both merge the islands of the constraint's dynamic bodies. The caller must select the method
  /// of the result.
  void add_contact(const State& state, const ContactGraph& graph, uint32_t contact_index);
  void add_joint(const State& state, uint32_t joint_index);

  /// The contact must not be in Island::impact_contacts.
  void add_impact_contact(uint32_t contact_index) {
    islands_[contact_roots_[contact_index]].impact_contacts.push_front(contact_index,
                                                                       next_impact_indices_);
  }

  /// Returns the roots of the islands that have a constraint, in no defined order. An island that
  /// has merged into another is still listed, but is empty.
  [[nodiscard]] std::span<const uint16_t> get_roots() const {
    return std::span(roots_).first(root_count_);
  }
  /// The body must be awake.
  [[nodiscard]] uint16_t get_root(BodyIndex index) const { return body_roots_[index]; }
  [[nodiscard]] uint16_t get_contact_root(uint32_t contact_index) const {
    return contact_roots_[contact_index];
  }
  [[nodiscard]] Island& get_island(uint32_t root) { return islands_[root]; }
  [[nodiscard]] const Island& get_island(uint32_t root) const { return islands_[root]; }
  [[nodiscard]] const Island& get_contact_island(uint32_t contact_index) const {
    return islands_[contact_roots_[contact_index]];
  }

  /// Returns the indices in no defined order.
  [[nodiscard]] IndexRange get_bodies(const Island& island) const {
    return {island.bodies, next_body_indices_};
  }
  /// These return the indices in an order that depends only on the island.
  [[nodiscard]] IndexRange get_contacts(const Island& island) const {
    return {island.contacts, next_contact_indices_};
  }
  [[nodiscard]] IndexRange get_joints(const Island& island) const {
    return {island.joints, next_joint_indices_};
  }
  /// Returns the indices in no defined order.
  [[nodiscard]] IndexRange get_impact_contacts(const Island& island) const {
    return {island.impact_contacts, next_impact_indices_};
  }

 private:
  /// Merges the islands of bodies A and B if both are dynamic.
  void connect_bodies(BodyIndex index_a, BodyIndex index_b, int32_t share_a);
  void link_contact(const State& state, ContactGraph::Contact contact, uint32_t contact_index);
  void link_joint(const State& state, uint32_t joint_index);
  /// Returns the island of `root`, which is about to get a constraint.
  Island& list_island(uint16_t root);

  /// By root.
  std::vector<Island> islands_ = std::vector<Island>(kBodyCountMax);
  std::vector<uint16_t> roots_ = std::vector<uint16_t>(kBodyCountMax + 1);
  uint32_t root_count_ = 0;
  std::vector<uint16_t> body_roots_ = std::vector<uint16_t>(kBodyCountMax);
  std::vector<uint16_t> contact_roots_ = std::vector<uint16_t>(kPairCountMax);
  std::vector<uint16_t> next_body_indices_ = std::vector<uint16_t>(kBodyCountMax);
  std::vector<uint16_t> next_contact_indices_ = std::vector<uint16_t>(kPairCountMax);
  std::vector<uint16_t> next_impact_indices_ = std::vector<uint16_t>(kPairCountMax);
  std::vector<uint16_t> next_joint_indices_ = std::vector<uint16_t>(kJointCountMax);
};

}  // namespace tickarena::physics
