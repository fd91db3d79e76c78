#include "simulation/physics/resting_digest.hpp"

#include <bit>

#include "simulation/physics/state_hash.hpp"

namespace tickarena::physics {
namespace {

/// The digest is the upper half, on which every bit of the body acts. It is zero for a free index.
uint64_t sum_words(const Body& body) {
  static_assert(std::has_unique_object_representations_v<Body>);
  return sum_weighted_words(std::bit_cast<std::array<uint64_t, sizeof(Body) / 8>>(body));
}

void verify_digest(const State& state, BodyIndex index) {
  if (const uint64_t sum = sum_words(state.bodies[index]);
      sum >> 32 != state.resting_digests[index]) [[unlikely]] {
    state.corruption_hash = mix_bits(state.corruption_hash + sum);
  }
}

}  // namespace

void store_resting_digest(State& state, BodyIndex index) {
  state.resting_digests[index] = static_cast<uint32_t>(sum_words(state.bodies[index]) >> 32);
}

void verify_resting_body(const State& state, BodyIndex index) {
  if (!state.awake_bodies.contains(index)) {
    verify_digest(state, index);
  }
}

void verify_resting_neighbors(const State& state) {
  constexpr size_t kChunkSize = 256;
  std::array<uint16_t, 2 * kChunkSize> indices;
  for (const PairList& list : state.pair_lists) {
    for (size_t first = 0; first < list.pairs.size(); first += kChunkSize) {
      // A branch per pair would be mispredicted.
      size_t count = 0;
      for (const Pair& pair :
           std::span(list.pairs).subspan(first, std::min(kChunkSize, list.pairs.size() - first))) {
        for (const uint16_t index : {pair.index_a, pair.index_b}) {
          indices[count] = index;
          count += state.awake_bodies.contains(index) ? 0 : 1;
        }
      }
      for (const BodyIndex index : std::span(indices).first(count)) {
        verify_digest(state, index);
      }
    }
  }
  state.awake_joints.for_each([&](uint32_t joint_index) {
    for (const BodyIndex index : state.joints[joint_index].body_indices) {
      verify_resting_body(state, index);
    }
  });
}

}  // namespace tickarena::physics
