#include "simulation/view/view_state.hpp"

#include <algorithm>
#include <initializer_list>

#include "base/hash.hpp"
#include "base/random.hpp"

namespace tickarena::view {
namespace {

uint64_t pack(uint32_t low, uint32_t high) {
  return uint64_t{high} << 32 | low;
}

uint64_t pack(const Vector& vector) {
  return pack(static_cast<uint32_t>(vector.x), static_cast<uint32_t>(vector.y));
}

uint64_t hash_words(uint64_t hash, std::initializer_list<uint64_t> words) {
  for (const uint64_t word : words) {
    hash = mix_bits(hash ^ word);
  }
  return hash;
}

uint64_t hash_body(const BodyRecord& record) {
  const auto& [body, pose] = record;
  const uint32_t kinds = static_cast<uint32_t>(body.kind) | static_cast<uint32_t>(body.shape) << 8;
  uint64_t hash = hash_words(1, {pack(body.id.value, body.owner.value), pack(body.half_extent),
                                 pack(pose[0], pose[1]), pack(pose[2], kinds)});
  for (const Vector& vertex : body.vertices) {
    hash = hash_words(hash, {pack(vertex)});
  }
  return hash;
}

uint64_t hash_joint(const Joint& joint) {
  return hash_words(
      2, {pack(joint.id.value, joint.owner.value), pack(joint.body_a.value, joint.body_b.value),
          pack(joint.anchor_a), pack(joint.anchor_b), static_cast<uint64_t>(joint.kind)});
}

template <typename Element>
ByteView get_bytes(std::span<const Element> elements) {
  return {reinterpret_cast<const char*>(elements.data()), elements.size_bytes()};
}

/// Returns the first of `elements` whose id is not below `id`.
template <typename Elements, typename Id>
auto find_by_id(Elements& elements, Id id) {
  return std::partition_point(elements.begin(), elements.end(),
                              [id](const auto& element) { return element.id < id; });
}

void set_resting_pose(BodyRecord& record, const Coordinates& pose, uint64_t& object_hash) {
  object_hash -= hash_body(record);
  record.resting_pose = pose;
  object_hash += hash_body(record);
}

}  // namespace

bool ViewState::add_body(const Body& body, const Coordinates& pose) {
  remove_body(body.id);
  if (body.id == BodyId{} || bodies.size() == kBodyCountMax) {
    return false;
  }
  if (bodies.size() == bodies.capacity()) {
    reserve_bodies(bodies.size() + 1);
  }
  index.insert(body.id).slot = bodies.size();
  bodies.push_back({body, pose});
  object_hash += hash_body(bodies.back());
  ++structure_revision;
  return true;
}

void ViewState::reserve_bodies(size_t count) {
  if (count > bodies.capacity()) {
    bodies.reserve(count + bodies.capacity() / 8 + 64);
  }
  index.reserve(count);
}

bool ViewState::add_joint(const Joint& joint) {
  remove_joint(joint.id);
  if (joints.size() == kJointCountMax) {
    return false;
  }
  joints.insert(find_by_id(joints, joint.id), joint);
  object_hash += hash_joint(joint);
  ++structure_revision;
  return true;
}

void ViewState::remove_body(BodyId id) {
  const BodyTable::Entry* entry = index.find(id);
  if (entry == nullptr) {
    return;
  }
  if (entry->is_moving) {
    motions.erase(find_by_id(motions, id));
  }
  const uint16_t slot = entry->slot;
  object_hash -= hash_body(bodies[slot]);
  index.find(bodies.back().body.id)->slot = slot;
  std::swap(bodies[slot], bodies.back());
  bodies.pop_back();
  index.erase(id);
  ++structure_revision;
}

void ViewState::remove_joint(JointId id) {
  if (const auto joint = find_by_id(joints, id); joint != joints.end() && joint->id == id) {
    object_hash -= hash_joint(*joint);
    joints.erase(joint);
    ++structure_revision;
  }
}

void ViewState::remove_all_objects() {
  bodies.clear();
  index = {};
  joints.clear();
  motions.clear();
  object_hash = 0;
  ++structure_revision;
}

bool ViewState::wake_bodies(std::span<const BodyId> ids) {
  const bool are_all_resting = std::all_of(ids.begin(), ids.end(), [this](BodyId id) {
    const BodyTable::Entry* entry = index.find(id);
    return entry != nullptr && !entry->is_moving;
  });
  if (!are_all_resting) {
    return false;
  }
  // Merges from the back, so that each Motion moves at most once.
  motions.resize(motions.size() + ids.size());
  auto unmerged_end = motions.end() - static_cast<ptrdiff_t>(ids.size());
  auto merged_begin = motions.end();
  for (size_t remaining = ids.size(); remaining > 0; --remaining) {
    const BodyId id = ids[remaining - 1];
    const auto position = std::partition_point(
        motions.begin(), unmerged_end, [id](const Motion& motion) { return motion.id < id; });
    merged_begin = std::move_backward(position, unmerged_end, merged_begin);
    unmerged_end = position;

    BodyTable::Entry& entry = *index.find(id);
    BodyRecord& record = bodies[entry.slot];
    *--merged_begin = {.id = id,
                       .anchor = record.resting_pose,
                       .is_driven = record.body.kind != BodyKind::kDynamic};
    entry.is_moving = 1;
    set_resting_pose(record, {}, object_hash);
  }
  return true;
}

void ViewState::rest_body(BodyId id, const Coordinates& pose) {
  BodyTable::Entry& entry = *index.find(id);
  entry.is_moving = 0;
  set_resting_pose(bodies[entry.slot], pose, object_hash);
}

Coordinates ViewState::get_pose(const BodyTable::Entry& entry) const {
  return entry.is_moving ? predict(*find_by_id(motions, entry.id))
                         : bodies[entry.slot].resting_pose;
}

uint64_t ViewState::compute_object_hash() const {
  uint64_t hash = 0;
  for (const BodyRecord& record : bodies) {
    hash += hash_body(record);
  }
  for (const Joint& joint : joints) {
    hash += hash_joint(joint);
  }
  return hash;
}

uint64_t ViewState::compute_view_hash() const {
  return compute_view_hash(hash_bytes(model.get_bytes()));
}

uint64_t ViewState::compute_view_hash(uint64_t model_digest) const {
  uint64_t hash = hash_words(
      3, {header.tick.value, header.state_hash, previous_state_hash, object_hash,
          pack(properties.is_paused, properties.is_spawn_locked), pack(properties.gravity),
          pack(properties.bounds_min), pack(properties.bounds_max)});
  hash = hash_words(hash, {model_digest, hash_bytes(get_bytes<Motion>(motions))});
  return hash;
}

}  // namespace tickarena::view
