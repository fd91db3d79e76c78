#include "physics/workspace.hpp"

namespace tickarena::physics {

Workspace& get_thread_workspace() {
  thread_local Workspace workspace;
  return workspace;
}

std::span<const uint16_t> query_bodies(const State& state, const Box& box) {
  const std::span<uint16_t> results = get_thread_workspace().query_results;
  return results.first(state.tree.query(box, BoxTree::Filter::kAll, results));
}

}  // namespace tickarena::physics
