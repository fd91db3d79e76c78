#include "simulation/physics/workspace.hpp"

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
  return results.first(state.tree.query(box, BoxTree::Filter::kAll, results));
}

std::optional<std::span<uint16_t>> QueryBudget::query(const State& state, const Box& box,
                                                      BoxTree::Filter filter) {
  const std::span<uint16_t> results = get_thread_workspace().query_results;
  const uint32_t limit = std::min(allowance_ + shared_count_, kBodyCountMax);
  const uint32_t count = state.tree.query(box, filter, results.first(limit));
  shared_count_ -= std::clamp(count, allowance_, limit) - allowance_;
  return count <= limit ? std::optional(results.first(count)) : std::nullopt;
}

}  // namespace tickarena::physics
