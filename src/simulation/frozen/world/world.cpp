#include "simulation/frozen/world/world.hpp"

#include <algorithm>
#include <array>
#include <cstdlib>
#include <tuple>

#include "base/hash.hpp"
#include "base/random.hpp"
#include "simulation/frozen/formats/engine_upgrade.hpp"
#include "simulation/frozen/formats/fixed_math.hpp"
#include "simulation/frozen/world/command_executor.hpp"
#include "simulation/frozen/world/population.hpp"

namespace tickarena::frozen::world {
namespace {

/// Keeps the capacity of the lists, so that a steady tick does not allocate.
void clear_events(TickEvents& events) {
  events.command_count = 0;
  events.results.clear();
  events.is_reset = false;
  events.has_stepped = false;
  events.added_bodies.clear();
  events.added_joints.clear();
  events.removed_bodies.clear();
  events.removed_joints.clear();
}

/// Sets a speed in proportion to the remaining distance. From engine version 3, half of the motor's
/// force also suffices to brake from that speed within the distance.
void steer_motor(JointId joint_id, const MotorTarget& target, physics::Engine& engine) {
  constexpr int64_t kGainPerSecond = 12;
  const bool has_braking_limit = engine.get_version() >= 3;
  // Within this distance the motor stops, so that its bodies can sleep.
  constexpr int64_t kTolerance = physics::to_fixed(0.001);
  const int64_t tolerance = has_braking_limit ? kTolerance / 4 : kTolerance;
  constexpr int64_t kTurn = physics::to_fixed(physics::kRadiansPerTurn);
  const physics::JointDefinition joint = *engine.find_joint(joint_id);
  int64_t distance = int64_t{target.position} - *engine.find_joint_position(joint_id);
  if (joint.type == physics::JointType::kRevolute && !joint.has_limits &&
      std::abs(distance) > kTurn / 2) {
    distance -= distance > 0 ? kTurn : -kTurn;
  }
  physics::Fixed speed = std::abs(distance) > tolerance
                             ? physics::clamp_magnitude(distance * kGainPerSecond, target.speed_max)
                             : 0;
  if (speed != 0 && has_braking_limit) {
    const int64_t square = std::abs(distance) * engine.estimate_motor_acceleration(joint_id);
    speed = physics::clamp_magnitude(speed, physics::narrow(physics::compute_square_root(square)));
  }
  // Cannot fail, because the target passed is_valid_motor_target().
  std::ignore = engine.set_motor(joint_id, speed, joint.motor_force_max);
}

using HoldEntry = std::pair<HoldKey, Hold>;

/// Returns the holds of `kind`, ordered by body and then by sender. Valid until the next call.
std::span<const HoldEntry> sort_holds_by_body(const FlatMap<HoldKey, Hold>& holds, HoldKind kind) {
  thread_local std::vector<HoldEntry> entries;
  entries.clear();
  for (const auto& [key, hold] : holds.get_entries()) {
    if (key.kind == kind) {
      entries.emplace_back(key, hold);
    }
  }
  std::ranges::sort(entries, {}, [](const HoldEntry& entry) {
    return std::pair(entry.first.body_id, entry.first.sender);
  });
  return entries;
}

/// Drives each rover once, at the mean of its held wheel speeds: it has one pair of wheels.
void apply_mean_drives(const FlatMap<HoldKey, Hold>& holds, physics::Engine& engine) {
  const std::span<const HoldEntry> drives = sort_holds_by_body(holds, HoldKind::kDrive);
  for (const auto& [key, hold] : holds.get_entries()) {
    const auto rover_drives = std::ranges::equal_range(
        drives, key.body_id, {}, [](const HoldEntry& entry) { return entry.first.body_id; });
    if (rover_drives.empty() || rover_drives.front().first != key) {
      continue;
    }
    int64_t left_sum = 0;
    int64_t right_sum = 0;
    for (const HoldEntry& drive : rover_drives) {
      left_sum += drive.second.vector.x;
      right_sum += drive.second.vector.y;
    }
    const int64_t drive_count = std::ssize(rover_drives);
    engine.apply_drive(*engine.find_body(key.body_id), physics::narrow(left_sum / drive_count),
                       physics::narrow(right_sum / drive_count));
  }
}

/// Applies the sum of the held forces on each body, so that only that sum is capped.
void apply_net_forces(const FlatMap<HoldKey, Hold>& holds, physics::Engine& engine) {
  const std::span<const HoldEntry> forces = sort_holds_by_body(holds, HoldKind::kForce);
  for (auto entry = forces.begin(); entry != forces.end();) {
    const BodyId body_id = entry->first.body_id;
    physics::NetForce sum;
    for (; entry != forces.end() && entry->first.body_id == body_id; ++entry) {
      const Hold& hold = entry->second;
      sum = {sum.x + hold.vector.x, sum.y + hold.vector.y, sum.torque + hold.torque};
    }
    engine.apply_net_force(*engine.find_body(body_id), sum);
  }
}

uint64_t hash_words(std::span<const uint64_t> words) {
  return hash_bytes({reinterpret_cast<const char*>(words.data()), words.size_bytes()});
}

uint64_t pack_controls(const Controls& controls) {
  const Permissions& permissions = controls.permissions;
  return uint64_t{controls.is_paused} | uint64_t{controls.is_spawn_locked} << 1 |
         uint64_t{permissions.can_move_unowned} << 2 | uint64_t{permissions.can_move_others} << 3 |
         uint64_t{permissions.can_remove_others} << 4 | uint64_t{permissions.body_quota} << 16 |
         uint64_t{permissions.joint_quota} << 32 | uint64_t{controls.is_drive_only} << 5;
}

}  // namespace

Result<World> World::create(ByteView scene_bytes) {
  if (is_checkpoint(scene_bytes)) {
    return create_fork(scene_bytes);
  }
  Result<Scene> scene = decode_scene(scene_bytes);
  TICKARENA_RETURN_IF_ERROR(scene);
  WorldState state{
      .scene = store_scene(scene_bytes, *scene),
      .engine = physics::Engine(scene->settings, scene->engine_version),
      .hash = hash_bytes(scene_bytes),
      .controls = {.permissions = scene->permissions, .is_drive_only = scene->is_drive_only}};
  TICKARENA_RETURN_IF_ERROR(populate_scene(*scene, state));
  return World(std::move(state));
}

void World::run_tick(std::span<const TickCommand> commands) {
  apply_commands(commands, commands.size());
  events_.command_count += open_tick_->upgrade_count;
  if (!state_.controls.is_paused || open_tick_->is_step_requested) {
    step();
  }
  open_tick_.reset();
  state_.hash = compute_hash();
}

void World::apply_commands(std::span<const TickCommand> commands, size_t end_index) {
  if (!open_tick_) {
    clear_events(events_);
    state_.tick = state_.tick.next();
    const bool has_upgrade = !commands.empty() && apply_upgrade(commands.back());
    open_tick_ = OpenTick{.upgrade_count = has_upgrade ? 1U : 0U, .is_step_requested = false};
  }
  CommandExecutor executor(state_, events_, open_tick_->is_step_requested);
  end_index = std::min(end_index, commands.size() - open_tick_->upgrade_count);
  for (const TickCommand& command : commands.first(end_index).subspan(events_.command_count)) {
    executor.execute_command(command);
  }
  open_tick_->is_step_requested = executor.is_step_requested();
}

bool World::apply_upgrade(const TickCommand& command) {
  const auto version = decode_engine_upgrade(command.sender, command.data);
  if (!version || !physics::validate_engine_version(*version)) {
    return false;
  }
  if (*version > state_.engine.get_version()) {
    state_.engine.upgrade_to(*version);
  }
  return true;
}

std::string_view World::get_body_name(BodyId body_id) const {
  const BodyNames& names = state_.scene->body_names;
  const auto entry = names.find(body_id.value - state_.counters.first_scene_body_id.value);
  return entry != names.end() ? std::string_view(entry->second) : std::string_view();
}

void World::step() {
  physics::Engine& engine = state_.engine;
  const bool combines_holds = engine.get_version() >= 3;
  for (auto& [key, hold] : state_.holds.get_mutable_entries()) {
    --hold.remaining_step_count;
    if (combines_holds) {
      continue;
    }
    const physics::BodyIndex index = *engine.find_body(key.body_id);
    if (key.kind == HoldKind::kDrive) {
      engine.apply_drive(index, hold.vector.x, hold.vector.y);
    } else {
      engine.apply_force(index, hold.vector, hold.torque);
    }
  }
  if (combines_holds) {
    apply_mean_drives(state_.holds, engine);
    apply_net_forces(state_.holds, engine);
  }
  state_.holds.erase_if([](const auto& entry) { return entry.value.remaining_step_count == 0; });
  for (const auto& [joint_id, target] : state_.motor_targets.get_entries()) {
    steer_motor(joint_id, target, engine);
  }
  engine.step();
  events_.has_stepped = true;
}

uint64_t World::compute_hash() const {
  const Ownership& ownership = state_.ownership;
  const Counters& counters = state_.counters;
  // The engine's own scrub advances only when it steps.
  const uint64_t scrub_hash = state_.controls.is_paused && state_.engine.get_version() >= 3
                                  ? state_.engine.compute_scrub_hash(state_.tick.value)
                                  : 0;
  const std::array<uint64_t, 11> words = {
      state_.hash,
      state_.tick.value,
      state_.engine.compute_hash() + scrub_hash,
      pack_controls(state_.controls),
      uint64_t{counters.non_dynamic_body_count} << 32 | counters.placement_count,
      counters.next_reset_tick.value,
      hash_bytes(ownership.body_owners.get_bytes()),
      hash_bytes(ownership.joint_owners.get_bytes()),
      hash_bytes(ownership.rovers.get_bytes()),
      hash_bytes(ownership.blocked_participants.get_bytes()),
      hash_bytes(state_.holds.get_bytes())};
  const uint64_t hash = hash_words(words);
  if (state_.engine.get_version() < 2) {
    return hash;
  }
  return hash_words(std::to_array<uint64_t>({hash, counters.first_scene_body_id.value,
                                             hash_bytes(state_.motor_targets.get_bytes()),
                                             hash_bytes(state_.rover_starts.get_bytes())}));
}

bool World::is_idle() const {
  return state_.controls.is_paused ||
         (state_.holds.get_size() == 0 && !state_.engine.has_awake_bodies());
}

void World::corrupt_body(bool is_awake, uint64_t seed) {
  physics::Engine& engine = state_.engine;
  std::vector<physics::BodyIndex> candidates;
  for (physics::BodyIndex index = 0; index < engine.get_body_index_limit(); ++index) {
    if (engine.get_body_id(index).value != 0 && engine.get_body_state(index).is_awake == is_awake &&
        engine.get_body_definition(index).type != physics::BodyType::kStatic) {
      candidates.push_back(index);
    }
  }
  Random random(seed);
  if (candidates.empty()) {
    state_.hash ^= random.draw();
    return;
  }
  const physics::BodyIndex index = candidates[random.draw_below(candidates.size())];
  engine.corrupt_body(index, static_cast<uint32_t>(random.draw()));
}

}  // namespace tickarena::frozen::world
