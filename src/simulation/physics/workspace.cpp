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
  const std::span<uint16_t> results = get_thread_workspace().query_results;
  const auto indices = results.first(state.tree.query(box, BoxTree::Filter::kAll, results));
  for (const BodyIndex index : indices) {
    verify_resting_body(state, index);
  }
  return indices;
}

}  // namespace tickarena::physics
