// Predicts the memory that the next step and hash read from the bodies of the last step.
#include "base/prefetch.hpp"

#include <utility>

#include "simulation/physics/engine.hpp"
#include "simulation/physics/state.hpp"
#include "simulation/physics/state_hash.hpp"

namespace tickarena::physics {
namespace {

/// The bodies of a busier step lie close enough together for the hardware prefetcher.
constexpr uint32_t kPrefetchedBodyCountMax = 768;

void prefetch_body(const State& state, BodyIndex index) {
  prefetch_line(&state.bodies[index]);
  prefetch_line(&state.bounds[index]);
  prefetch_line(&state.properties[index]);
  prefetch_line(&state.properties[index].pair_count);
}

void prefetch_headers(const State& state) {
  prefetch_bytes(&state, offsetof(State, body_ids));
  state.body_ids.prefetch_header();
  state.joint_ids.prefetch_header();
  for (const BodySet* set :
       {&state.awake_bodies, &state.sleeping_bodies, &state.unpaired_bodies, &state.vacated_indices,
        &state.soft_bodies, &state.uncorrected_bodies}) {
    set->prefetch_summary();
  }
  state.awake_joints.prefetch_summary();
}

void prefetch_lists(const State& state) {
  const auto index_limit = static_cast<uint32_t>(state.bodies.size());
  for (BodyIndex index = (state.step_count + 1) % kScrubPeriod; index < index_limit;
       index += kScrubPeriod) {
    prefetch_body(state, index);
  }
  if (state.moved_body_count == 0) {
    return;
  }
  prefetch_bytes(state.moved_bodies.data(), (state.moved_body_count + 16) * sizeof(BodyIndex));
  for (const PairList& list : state.pair_lists) {
    prefetch_elements(list.pairs);
    prefetch_elements(list.materials);
  }
  state.pair_keys.prefetch_slots();
  state.tree.prefetch_parents();
}

void prefetch_awake_objects(const State& state, std::span<const BodyIndex> moved_bodies) {
  BodyIndex previous_index = kBodyCountMax;
  for (const BodyIndex index : moved_bodies) {
    prefetch_body(state, index);
    // Neighbors often have consecutive indices, which share these lines.
    if (index / 16 != std::exchange(previous_index, index) / 16) {
      state.tree.prefetch_slot_index(index);
      for (const BodySet* set :
           {&state.awake_bodies, &state.sleeping_bodies, &state.unpaired_bodies}) {
        set->prefetch_word(index);
      }
    }
  }
  state.awake_joints.for_each([&](uint32_t index) { prefetch_object(&state.joints[index]); });
  for (const PairList& list : state.pair_lists) {
    for (const Pair& pair : list.pairs) {
      for (const BodyIndex index : {pair.index_a, pair.index_b}) {
        prefetch_line(&state.bodies[index]);
        prefetch_line(&state.bounds[index]);
        prefetch_line(&state.resting_digests[index]);
      }
    }
  }
}

}  // namespace

void Engine::prefetch(PrefetchStage stage) const {
  const State& state = *state_;
  if (stage == PrefetchStage::kHeaders) {
    prefetch_headers(state);
  } else if (stage == PrefetchStage::kLists) {
    prefetch_lists(state);
  } else if (stage == PrefetchStage::kObject || state.moved_body_count > kPrefetchedBodyCountMax) {
    return;
  } else if (stage == PrefetchStage::kElements) {
    prefetch_awake_objects(state, get_moved_bodies());
  } else {
    state.tree.prefetch_leaves(get_moved_bodies());
  }
}

void Engine::prefetch_lookup(BodyId body_id) const {
  state_->body_ids.prefetch_entry(body_id);
}

}  // namespace tickarena::physics
