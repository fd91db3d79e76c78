#include "simulation/physics/pairs.hpp"

#include "simulation/physics/bodies.hpp"
#include "simulation/physics/joints.hpp"

namespace tickarena::physics {
namespace {

/// Two dynamic bodies that both have this many pairs form no further one, so that a crowd in one
/// spot does not use up the pairs of the whole arena.
constexpr uint32_t kCrowdedPairCount = 32;
/// The last pairs are reserved for static and kinematic bodies, so that walls hold in any crowd.
constexpr uint32_t kDynamicPairCountMax = kPairCountMax - 8192;
/// A list of at most this capacity keeps its memory.
constexpr size_t kRetainedPairCapacity = 2048;

bool has_room_for_pair(const State& state, const BodyProperties& a, const BodyProperties& b) {
  if (a.type != BodyType::kDynamic || b.type != BodyType::kDynamic) {
    return state.pair_keys.get_size() < kPairCountMax;
  }
  return state.pair_keys.get_size() < kDynamicPairCountMax &&
         std::min(a.pair_count, b.pair_count) < kCrowdedPairCount;
}

void find_body_pairs(State& state, Workspace& workspace, BodyIndex index,
                     BodySet& deferred_bodies) {
  std::span<uint16_t> neighbors = workspace.neighbors;
  neighbors =
      neighbors.first(state.tree.query(state.bounds[index].box, BoxTree::Filter::kAll, neighbors));
  // Removes the body itself without a branch, which would be mispredicted once per query.
  size_t other_count = 0;
  for (const uint16_t neighbor : neighbors) {
    neighbors[other_count] = neighbor;
    other_count += neighbor != index ? 1 : 0;
  }
  neighbors = neighbors.first(other_count);
  const BodyProperties& properties = state.properties[index];
  const bool may_lack_room = properties.pair_count >= kCrowdedPairCount ||
                             state.pair_keys.get_size() >= kDynamicPairCountMax;
  size_t new_count = 0;
  for (const uint16_t neighbor : neighbors) {
    // Rejecting here spares a crowd the lookups and the sorting.
    if (may_lack_room && !has_room_for_pair(state, properties, state.properties[neighbor])) {
      deferred_bodies.insert(index);
      continue;
    }
    neighbors[new_count] = neighbor;
    new_count += !state.pair_keys.contains(get_pair_key(index, neighbor)) ? 1 : 0;
  }
  sort_by_id(neighbors.first(new_count), state.properties);
  for (const uint16_t neighbor : neighbors.first(new_count)) {
    Pair pair{static_cast<uint16_t>(index), neighbor};
    if (const BodyProperties& other = state.properties[neighbor];
        properties.shape_type == other.shape_type ? properties.id > other.id
                                                  : properties.shape_type < other.shape_type) {
      std::swap(pair.index_a, pair.index_b);
    }
    if (!is_pair_ordered(state, pair.index_a, pair.index_b) ||
        is_collision_disabled(state, index, neighbor)) {
      continue;
    }
    if (has_room_for_pair(state, properties, state.properties[neighbor])) {
      append_pair(state, get_pair_kind(state, pair), pair);
    } else {
      deferred_bodies.insert(index);
    }
  }
}

template <typename Predicate>
void retain_pairs(State& state, const Predicate& is_needed) {
  bool has_released_memory = false;
  for (PairList& list : state.pair_lists) {
    size_t kept_count = 0;
    for (size_t index = 0; index < list.pairs.size(); ++index) {
      const Pair pair = list.pairs[index];
      if (is_needed(pair)) {
        list.pairs[kept_count] = pair;
        list.materials[kept_count++] = list.materials[index];
      } else {
        --state.properties[pair.index_a].pair_count;
        --state.properties[pair.index_b].pair_count;
        state.pair_keys.erase(get_pair_key(pair.index_a, pair.index_b));
      }
    }
    list.pairs.resize(kept_count);
    list.materials.resize(kept_count);
    if (list.pairs.capacity() > std::max(kRetainedPairCapacity, 8 * kept_count)) {
      list = PairList(list);
      has_released_memory = true;
    }
  }
  if (has_released_memory) {
    state.pair_keys.rehash();
  }
}

}  // namespace

bool is_pair_ordered(const State& state, BodyIndex index_a, BodyIndex index_b) {
  const BodyProperties& a = state.properties[index_a];
  const BodyProperties& b = state.properties[index_b];
  return (a.type == BodyType::kDynamic || b.type == BodyType::kDynamic) &&
         a.shape_type >= b.shape_type;
}

PairKind get_pair_kind(const State& state, const Pair& pair) {
  const ShapeType type_a = state.properties[pair.index_a].shape_type;
  const bool is_circle_b = state.properties[pair.index_b].shape_type == ShapeType::kCircle;
  if (type_a == ShapeType::kPolygon) {
    return is_circle_b ? PairKind::kPolygonAndCircle : PairKind::kPolygons;
  }
  if (type_a == ShapeType::kBox) {
    return is_circle_b ? PairKind::kBoxAndCircle : PairKind::kBoxes;
  }
  return PairKind::kCircles;
}

uint32_t get_pair_key(BodyIndex first_index, BodyIndex second_index) {
  return (std::min(first_index, second_index) << 16) | std::max(first_index, second_index);
}

void append_pair(State& state, PairKind kind, const Pair& pair) {
  BodyProperties& a = state.properties[pair.index_a];
  BodyProperties& b = state.properties[pair.index_b];
  ++a.pair_count;
  ++b.pair_count;
  state.pair_keys.insert(get_pair_key(pair.index_a, pair.index_b));
  PairList& list = state.pair_lists[static_cast<size_t>(kind)];
  list.pairs.push_back(pair);
  list.materials.push_back(
      {.share_a = compute_share(a, b),
       .friction = multiply(a.friction_square_root, b.friction_square_root, kFixedFractionBits),
       .restitution = std::max(a.restitution, b.restitution),
       .immovable_mask = a.type == b.type ? 0 : -1});
}

void find_pairs(State& state, Workspace& workspace, BodySet& deferred_bodies) {
  size_t body_count = 0;
  state.unpaired_bodies.for_each(
      [&](BodyIndex index) { workspace.sorted_bodies[body_count++] = index; });
  state.unpaired_bodies.clear();
  const std::span<uint16_t> bodies = std::span(workspace.sorted_bodies).first(body_count);
  sort_by_id(bodies, state.properties);
  for (const BodyIndex index : bodies) {
    find_body_pairs(state, workspace, index, deferred_bodies);
  }
}

void prune_pairs(State& state) {
  retain_pairs(state, [&](const Pair& pair) {
    const bool is_awake_a = state.awake_bodies.contains(pair.index_a);
    const bool is_awake_b = state.awake_bodies.contains(pair.index_b);
    const bool overlaps = state.bounds[pair.index_a].box.overlaps(state.bounds[pair.index_b].box);
    return (is_awake_a || is_awake_b) && overlaps;
  });
}

void delete_obsolete_pairs(State& state) {
  retain_pairs(state, [&](const Pair& pair) {
    return !state.vacated_indices.contains(pair.index_a) &&
           !state.vacated_indices.contains(pair.index_b) &&
           !is_collision_disabled(state, pair.index_a, pair.index_b);
  });
  state.has_obsolete_pairs = false;
  state.vacated_indices.clear();
}

}  // namespace tickarena::physics
