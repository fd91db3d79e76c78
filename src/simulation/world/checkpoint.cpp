// The members of CurrentWorld that save, load and compare whole states.
#include <algorithm>

#include "base/hash.hpp"
#include "simulation/world/command_executor.hpp"
#include "simulation/world/current_world.hpp"
#include "simulation/world/held_commands.hpp"
#include "simulation/world/population.hpp"

namespace tickarena::world {
namespace {

constexpr ByteView kCheckpointMagic = "TACP";

/// Checks the invariants on which the command rules rely.
Result<void> validate_references(const WorldState& state) {
  const Ownership& ownership = state.ownership;
  for (const auto& [body_id, owner] : ownership.body_owners.get_entries()) {
    if (!state.engine.find_body(body_id)) {
      return make_error(ErrorCode::kCorruptData, "owned body={} does not exist", body_id);
    }
  }
  for (const auto& [owner, body_id] : ownership.rovers.get_entries()) {
    if (owner.value == 0 || ownership.body_owners.get_value(body_id) != owner) {
      return make_error(ErrorCode::kCorruptData, "participant={} does not own its rover, body={}",
                        owner, body_id);
    }
  }
  for (const auto& [joint_id, target] : state.motor_targets.get_entries()) {
    if (const auto joint = state.engine.find_joint(joint_id);
        !joint || !is_valid_motor_target(*joint, target)) {
      return make_error(ErrorCode::kCorruptData, "the motor target of joint={} is invalid",
                        joint_id);
    }
  }
  for (const auto& [body_id, start] : state.rover_starts.get_entries()) {
    if (!validate_rectangle("rover_start", {start.pose.position, start.pose.position})) {
      return make_error(ErrorCode::kCorruptData, "the start of body={} is invalid", body_id);
    }
  }
  for (const auto& [key, hold] : state.holds.get_entries()) {
    if (!state.engine.find_body(key.body_id) || !is_valid_hold(key.kind, hold)) {
      return make_error(ErrorCode::kCorruptData, "the held command on body={} is invalid",
                        key.body_id);
    }
  }
  if (state.match && !is_valid_match_state(state)) {
    return make_error(ErrorCode::kCorruptData,
                      "the match refers to an unknown body, joint or zone");
  }
  return {};
}

/// Returns the lowest key whose entry is missing from one map or differs.
template <typename Key, typename Value>
std::optional<Key> find_differing_key(const FlatMap<Key, Value>& left_map,
                                      const FlatMap<Key, Value>& right_map) {
  const auto left = left_map.get_entries();
  const auto right = right_map.get_entries();
  const auto [left_entry, right_entry] =
      std::mismatch(left.begin(), left.end(), right.begin(), right.end());
  if (left_entry == left.end()) {
    return right_entry == right.end() ? std::nullopt : std::optional(right_entry->key);
  }
  return right_entry == right.end() ? left_entry->key : std::min(left_entry->key, right_entry->key);
}

std::optional<std::string> find_ownership_difference(const Ownership& left,
                                                     const Ownership& right) {
  if (const auto body_id = find_differing_key(left.body_owners, right.body_owners)) {
    return fmt::format("body_id={}: owner differs", *body_id);
  }
  if (const auto joint_id = find_differing_key(left.joint_owners, right.joint_owners)) {
    return fmt::format("joint_id={}: owner differs", *joint_id);
  }
  if (const auto owner = find_differing_key(left.rovers, right.rovers)) {
    return fmt::format("participant_id={}: rover differs", *owner);
  }
  if (const auto participant_id =
          find_differing_key(left.blocked_participants, right.blocked_participants)) {
    return fmt::format("participant_id={}: is_blocked differs", *participant_id);
  }
  return std::nullopt;
}

Bytes encode_match_state(const WorldState& state) {
  Bytes bytes;
  if (state.match) {
    ByteWriter writer(bytes);
    write_match_state(writer, state.engine.get_version(), *state.match);
  }
  return bytes;
}

}  // namespace

void CurrentWorld::save(Bytes& output) const {
  ByteWriter writer(output);
  write_format_header(writer, kCheckpointMagic, state_.engine.get_version());
  writer.write_sized_bytes(state_.scene->bytes);
  writer.write(state_.tick.value);
  writer.write(state_.hash);
  writer.write(state_.controls.is_paused);
  writer.write(state_.controls.is_spawn_locked);
  write_permissions(writer, state_.controls.permissions);
  writer.write(state_.counters.non_dynamic_body_count);
  writer.write(state_.counters.placement_count);
  writer.write(state_.counters.next_reset_tick.value);
  state_.ownership.body_owners.write(writer);
  state_.ownership.joint_owners.write(writer);
  state_.ownership.rovers.write(writer);
  state_.ownership.blocked_participants.write(writer);
  state_.holds.write(writer);
  writer.write(state_.counters.first_scene_body_id.value);
  writer.write(state_.controls.is_drive_only);
  state_.motor_targets.write(writer);
  state_.rover_starts.write(writer);
  writer.write(events_.has_stepped);
  writer.write_bytes(encode_match_state(state_));
  state_.engine.save(output);
}

Result<CurrentWorld> CurrentWorld::load(ByteView checkpoint) {
  ByteReader reader(checkpoint);
  const Result<physics::EngineVersion> version = read_format_header(reader, kCheckpointMagic);
  TICKARENA_RETURN_IF_ERROR(version);
  const ByteView scene_bytes = reader.read_sized_bytes();
  const Result<Scene> scene = decode_scene(scene_bytes);
  TICKARENA_RETURN_IF_ERROR(scene);
  WorldState state{.scene = store_scene(scene_bytes, *scene),
                   .engine = physics::Engine(scene->settings),
                   .tick = {reader.read<uint64_t>()},
                   .hash = reader.read<uint64_t>(),
                   .controls = {.is_paused = read_bool(reader),
                                .is_spawn_locked = read_bool(reader),
                                .permissions = read_permissions(reader)},
                   .counters = {.non_dynamic_body_count = reader.read<uint32_t>(),
                                .placement_count = reader.read<uint32_t>(),
                                .next_reset_tick = {reader.read<uint64_t>()}}};
  state.ownership.body_owners.read(reader);
  state.ownership.joint_owners.read(reader);
  state.ownership.rovers.read(reader);
  state.ownership.blocked_participants.read(reader);
  state.holds.read(reader);
  state.counters.first_scene_body_id = {reader.read<uint32_t>()};
  state.controls.is_drive_only = read_bool(reader);
  state.motor_targets.read(reader);
  state.rover_starts.read(reader);
  const bool has_stepped = read_bool(reader);
  if (scene->match) {
    read_match_state(reader, *version, *scene->match, state.match.emplace());
  }
  if (reader.has_failed()) {
    return make_error(ErrorCode::kCorruptData,
                      "the checkpoint of size={} is truncated or malformed", checkpoint.size());
  }
  Result<physics::Engine> engine = physics::Engine::load(reader.get_remaining());
  TICKARENA_RETURN_IF_ERROR(engine);
  if (engine->get_version() != *version || scene->engine_version > *version) {
    return make_error(
        ErrorCode::kCorruptData,
        "the checkpoint has engine_version={}, but its stepper has {} and its scene {}", *version,
        engine->get_version(), scene->engine_version);
  }
  state.engine = std::move(*engine);
  TICKARENA_RETURN_IF_ERROR(validate_references(state));
  CurrentWorld world(std::move(state));
  // A measurement of the checkpoint's tick reports it.
  world.events_.has_stepped = has_stepped;
  return world;
}

bool CurrentWorld::is_checkpoint(ByteView bytes) {
  return bytes.starts_with(kCheckpointMagic);
}

Result<CurrentWorld> CurrentWorld::create_fork(ByteView checkpoint) {
  Result<CurrentWorld> world = load(checkpoint);
  TICKARENA_RETURN_IF_ERROR(world);
  WorldState& state = world->state_;
  world->events_ = {};
  state.tick = {};
  state.hash = hash_bytes(checkpoint);
  state.counters.next_reset_tick = {};
  state.ownership = {};
  state.holds = {};
  state.rover_starts = {};
  if (state.match) {
    convert_to_fork(*state.match);
  }
  return world;
}

std::optional<std::string> CurrentWorld::find_difference(const CurrentWorld& other_world) const {
  const WorldState& other = other_world.state_;
  if (state_.tick != other.tick) {
    return fmt::format("tick is {} and {}", state_.tick, other.tick);
  }
  if (auto difference = state_.engine.find_difference(other.engine)) {
    return difference;
  }
  if (auto difference = find_ownership_difference(state_.ownership, other.ownership)) {
    return difference;
  }
  if (const auto key = find_differing_key(state_.holds, other.holds)) {
    return fmt::format("body_id={}: the held command of participant_id={} differs", key->body_id,
                       key->sender);
  }
  if (const auto joint_id = find_differing_key(state_.motor_targets, other.motor_targets)) {
    return fmt::format("joint_id={}: motor target differs", *joint_id);
  }
  if (const auto body_id = find_differing_key(state_.rover_starts, other.rover_starts)) {
    return fmt::format("body_id={}: start differs", *body_id);
  }
  if (state_.controls != other.controls) {
    return "controls differ";
  }
  if (state_.counters != other.counters) {
    return "counters differ";
  }
  if (state_.scene->bytes != other.scene->bytes) {
    return "scene differs";
  }
  if (encode_match_state(state_) != encode_match_state(other)) {
    return "match differs";
  }
  if (state_.hash != other.hash) {
    return "only the hash chain differs";
  }
  return std::nullopt;
}

}  // namespace tickarena::world
