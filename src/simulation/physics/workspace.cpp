#include "simulation/physics/workspace.hpp"

#include "simulation/physics/resting_digest.hpp"

namespace tickarena::physics {

Workspace::Workspace() {
  for (std::vector<uint32_t>& contact_indices : closing_contacts) {
    contact_indices.reserve(kContactListCapacity);
  }
  rolling_contacts.reserve(kContactListCapacity);
  departing_contacts.reserve(kContactListCapacity);
  joint_indices.reserve(kJointCountMax);
}

Workspace& get_thread_workspace() {
  thread_local Workspace workspace;
  return workspace;
}

std::span<const uint16_t> query_bodies(const State& state, const Box& box) {
  // Not in the Workspace, whose megabytes a thread that only loads or reads engines does not need.
  thread_local std::vector<uint16_t> storage(kBodyCountMax);
  const std::span<uint16_t> results = storage;
  const auto indices = results.first(state.tree.query(box, BoxTree::Filter::kAll, results));
  for (const BodyIndex index : indices) {
    verify_resting_body(state, index);
  }
  return indices;
}

}  // namespace tickarena::physics
