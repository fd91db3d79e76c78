#include "simulation/physics/engine.hpp"

#include "simulation/physics/bodies.hpp"
#include "simulation/physics/memory.hpp"
#include "simulation/physics/resting_digest.hpp"
#include "simulation/physics/state.hpp"
#include "simulation/physics/state_hash.hpp"

namespace tickarena::physics {

Engine::Engine(const Settings& settings, EngineVersion version)
    : state_(std::make_unique<State>()) {
  TICKARENA_ASSERT(validate_settings(settings).has_value());
  TICKARENA_ASSERT(version >= kOldestCurrentVersion && version <= kNewestEngineVersion);
  state_->settings = settings;
  state_->version = version;
}

Engine::Engine(const Engine& other) : state_(std::make_unique<State>(*other.state_)) {}
Engine::Engine(Engine&& other) noexcept = default;
Engine& Engine::operator=(Engine&& other) noexcept = default;
Engine::~Engine() = default;

EngineVersion Engine::get_version() const {
  return state_->version;
}

void Engine::upgrade_to(EngineVersion version) {
  state_->version = std::max(state_->version, version);
}

std::span<const BodyIndex> Engine::get_moved_bodies() const {
  return std::span(state_->moved_bodies).first(state_->moved_body_count);
}

const Settings& Engine::get_settings() const {
  return state_->settings;
}

uint64_t Engine::get_step_count() const {
  return state_->step_count;
}

Statistics Engine::get_statistics() const {
  const State& state = *state_;
  size_t memory_bytes =
      sizeof(State) + state.body_ids.get_memory_bytes() + state.joint_ids.get_memory_bytes() +
      state.tree.get_memory_bytes() + state.pair_keys.get_memory_bytes() +
      sum_capacity_bytes(state.bodies, state.bounds, state.properties, state.resting_digests,
                         state.polygons, state.free_polygon_indices, state.joints,
                         state.moved_bodies);
  for (const PairList& list : state.pair_lists) {
    memory_bytes += sum_capacity_bytes(list.pairs, list.materials);
  }
  return {.body_count = static_cast<uint32_t>(state.body_ids.get_entries().size()),
          .joint_count = static_cast<uint32_t>(state.joint_ids.get_entries().size()),
          .awake_body_count = state.awake_bodies.count(),
          .contact_count = state.contact_count,
          .memory_bytes = memory_bytes};
}

bool Engine::has_awake_bodies() const {
  return !state_->awake_bodies.is_empty();
}

uint32_t Engine::get_stalled_island_count() const {
  return state_->stalled_island_count;
}

std::optional<BodyIndex> Engine::find_body(BodyId body_id) const {
  return state_->body_ids.find_index(body_id);
}

BodyIndex Engine::get_body_index_limit() const {
  return state_->body_ids.get_index_limit();
}

BodyId Engine::get_body_id(BodyIndex index) const {
  return state_->properties[index].id;
}

Pose Engine::get_pose(BodyIndex index) const {
  verify_resting_body(*state_, index);
  const Body& body = state_->bodies[index];
  return {body.transform.position, body.motion.angle};
}

BodyState Engine::get_body_state(BodyIndex index) const {
  const Body& body = state_->bodies[index];
  const Fixed angular_velocity =
      multiply(body.motion.spin, body.extent.inverse_gyration_radius, kInverseRadiusFractionBits);
  return {get_pose(index), body.motion.velocity, angular_velocity,
          state_->awake_bodies.contains(index)};
}

int64_t Engine::get_mass(BodyIndex index) const {
  return state_->properties[index].mass;
}

uint64_t Engine::compute_hash() const {
  return hash_state(*state_);
}

uint64_t Engine::compute_scrub_hash(uint64_t window_index) const {
  return hash_scrub_window(*state_, window_index);
}

void Engine::corrupt_body(BodyIndex index, uint32_t seed) {
  Vector2& position = state_->bodies[index].transform.position;
  position.x += (position.x > 0 ? -1 : 1) * (to_fixed(0.01) + static_cast<Fixed>(seed & 0xFFFF));
  position.y += (position.y > 0 ? -1 : 1) * static_cast<Fixed>(seed >> 16);
}

}  // namespace tickarena::physics
