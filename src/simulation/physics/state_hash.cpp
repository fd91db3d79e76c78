#include "simulation/physics/state_hash.hpp"

#include <bit>

#include "base/hash.hpp"
#include "simulation/physics/state_fields.hpp"

namespace tickarena::physics {
namespace {

enum class Domain : uint8_t {
  kEngine,
  kBodyConstants,
  kRestingBody,
  kJointConstants,
  kJointVariables,
  kUnpairedBody,
  kVacatedIndex,
  kSoftBody,
  kUncorrectedBody,
};

/// A multilinear hash: its multiplications are independent of each other, and a change to any one
/// field always changes the result.
class FieldHasher {
 public:
  FieldHasher(Domain domain, uint32_t index) {
    (*this)("key", (index << 8) | static_cast<uint8_t>(domain));
  }

  template <typename Integer>
  void operator()(const char* /*name*/, Integer value) {
    sum_ += static_cast<uint64_t>(value) * kHashMultipliers[field_count_++];
  }

  [[nodiscard]] uint64_t get_hash() const { return mix_bits(sum_); }

 private:
  uint64_t sum_ = 0;
  size_t field_count_ = 0;
};

/// Covers the fields of visit_body_variables(), two per multiplication.
uint64_t hash_awake_body(const State& state, BodyIndex index) {
  using WordPair = std::array<uint64_t, 2>;
  const Body& body = state.bodies[index];
  const BodyProperties& properties = state.properties[index];
  const auto motion = std::bit_cast<WordPair>(body.motion);
  const auto activity = std::bit_cast<WordPair>(body.activity);
  const auto box = std::bit_cast<WordPair>(state.bounds[index].box);
  return mix_bits(sum_weighted_words(std::to_array<uint64_t>(
      {index, std::bit_cast<uint64_t>(body.transform.position), motion[0], motion[1], activity[0],
       activity[1], box[0], box[1], static_cast<uint64_t>(properties.energy_surplus),
       static_cast<uint64_t>(properties.energy_reserve)})));
}

}  // namespace

uint64_t hash_scrub_window(const State& state, uint64_t window_index) {
  const uint32_t first_index = window_index % kScrubPeriod;
  uint64_t sum = 0;
  for (BodyIndex index = first_index; index < state.bodies.size(); index += kScrubPeriod) {
    if (state.properties[index].id != BodyId{}) {
      sum += hash_body_constants(state, index) + hash_resting_body(state, index);
    }
  }
  for (uint32_t index = first_index; index < state.joints.size(); index += kScrubPeriod) {
    if (state.joints[index].id != JointId{}) {
      sum += hash_joint_constants(state, index) + hash_joint_variables(state, index);
    }
  }
  return mix_bits(sum);
}

uint64_t hash_body_constants(const State& state, BodyIndex index) {
  FieldHasher hasher(Domain::kBodyConstants, index);
  visit_body_constants(state, index, hasher);
  return hasher.get_hash();
}

uint64_t hash_resting_body(const State& state, BodyIndex index) {
  FieldHasher hasher(Domain::kRestingBody, index);
  visit_body_variables(state, index, hasher);
  hasher("next_in_island", state.properties[index].next_in_island);
  hasher("cosine", state.bodies[index].transform.rotation.x);
  hasher("sine", state.bodies[index].transform.rotation.y);
  return hasher.get_hash();
}

uint64_t hash_joint_constants(const State& state, uint32_t joint_index) {
  FieldHasher hasher(Domain::kJointConstants, joint_index);
  visit_joint_constants(state.joints[joint_index], hasher);
  return hasher.get_hash();
}

uint64_t hash_joint_variables(const State& state, uint32_t joint_index) {
  FieldHasher hasher(Domain::kJointVariables, joint_index);
  visit_joint_variables(state.joints[joint_index], hasher);
  return hasher.get_hash();
}

uint64_t hash_state(const State& state) {
  FieldHasher engine_hasher(Domain::kEngine, state.version);
  visit_engine_fields(state, engine_hasher);
  uint64_t hash = engine_hasher.get_hash() + state.resting_hash + state.corruption_hash +
                  hash_scrub_window(state, state.step_count);
  state.awake_bodies.for_each([&](BodyIndex index) { hash += hash_awake_body(state, index); });
  state.awake_joints.for_each([&](uint32_t index) { hash += hash_joint_variables(state, index); });
  state.unpaired_bodies.for_each(
      [&](BodyIndex index) { hash += FieldHasher(Domain::kUnpairedBody, index).get_hash(); });
  state.vacated_indices.for_each(
      [&](BodyIndex index) { hash += FieldHasher(Domain::kVacatedIndex, index).get_hash(); });
  state.soft_bodies.for_each(
      [&](BodyIndex index) { hash += FieldHasher(Domain::kSoftBody, index).get_hash(); });
  state.uncorrected_bodies.for_each(
      [&](BodyIndex index) { hash += FieldHasher(Domain::kUncorrectedBody, index).get_hash(); });
  static_assert(std::has_unique_object_representations_v<Pair>);
  for (const PairList& list : state.pair_lists) {
    if (!list.pairs.empty()) {
      hash = hash_bytes(
          {reinterpret_cast<const char*>(list.pairs.data()), list.pairs.size() * sizeof(Pair)},
          hash);
    }
  }
  return hash;
}

}  // namespace tickarena::physics
