#include "simulation/world/scene_bodies.hpp"

#include <algorithm>

namespace tickarena::world {
namespace {

using FrozenBody = frozen::physics::BodyDefinition;

bool is_static_body(const FrozenBody& body) {
  return body.type == frozen::physics::BodyType::kStatic;
}

/// Compares what neither the creation of a body nor a step changes.
bool matches_scene_body(const FrozenBody& body, const FrozenBody& scene_body) {
  using enum frozen::physics::ShapeType;
  const frozen::physics::Shape& shape = body.shape;
  const frozen::physics::Shape& scene_shape = scene_body.shape;
  return body.type == scene_body.type && shape.type == scene_shape.type &&
         (shape.type != kCircle || shape.half_extents.x == scene_shape.half_extents.x) &&
         (shape.type != kBox || shape.half_extents == scene_shape.half_extents) &&
         (shape.type != kPolygon || shape.vertex_count == scene_shape.vertex_count) &&
         (!is_static_body(body) || body.position == scene_body.position);
}

}  // namespace

std::optional<BodyIdRange> deduce_scene_bodies(const frozen::world::WorldState& state) {
  const Result<frozen::world::Scene> scene = frozen::world::decode_scene(state.scene->bytes);
  if (!scene) {
    return std::nullopt;
  }
  const auto count = static_cast<uint32_t>(scene->bodies.size());
  if (count == 0 || !scene->body_names.empty()) {
    return BodyIdRange{state.counters.first_scene_body_id, count};
  }
  std::map<int64_t, FrozenBody> unowned_bodies;
  for (physics::BodyIndex index = 0; index < state.engine.get_body_index_limit(); ++index) {
    const BodyId body_id = state.engine.get_body_id(index);
    if (body_id.value != 0 && !state.ownership.body_owners.contains(body_id)) {
      unowned_bodies.emplace(body_id.value, state.engine.get_body_definition(index));
    }
  }
  if (unowned_bodies.empty()) {
    return std::nullopt;
  }
  const int64_t lowest_id = unowned_bodies.begin()->first;
  if (lowest_id <= count) {
    // A reset would have removed this body.
    return BodyIdRange{{1}, count};
  }
  // Until its first reset, a fork's unowned bodies include those that were spawned in its source,
  // which can be exact copies of the scene's.
  if (state.counters.next_reset_tick == Tick{}) {
    return std::nullopt;
  }
  std::optional<BodyIdRange> range;
  for (int64_t first_id = lowest_id; first_id > std::max<int64_t>(lowest_id - count, count);
       --first_id) {
    const auto scene_end = unowned_bodies.lower_bound(first_id + count);
    if (scene_end != unowned_bodies.end() ||
        !std::all_of(unowned_bodies.begin(), scene_end, [&](const auto& entry) {
          return matches_scene_body(entry.second, scene->bodies[entry.first - first_id]);
        })) {
      continue;
    }
    if (range) {
      return std::nullopt;
    }
    range = {{static_cast<uint32_t>(first_id)}, count};
  }
  return range;
}

}  // namespace tickarena::world
