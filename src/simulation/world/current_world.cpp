#include "simulation/world/current_world.hpp"

#include <algorithm>
#include <array>
#include <cstdlib>
#include <tuple>

#include "base/hash.hpp"
#include "base/random.hpp"
#include "simulation/formats/engine_upgrade.hpp"
#include "simulation/formats/fixed_math.hpp"
#include "simulation/world/command_executor.hpp"
#include "simulation/world/held_commands.hpp"
#include "simulation/world/match_controller.hpp"
#include "simulation/world/population.hpp"
#include "simulation/world/rule_evaluator.hpp"

namespace tickarena::world {
namespace {

/// Keeps the capacity of the lists, so that a steady tick does not allocate.
void clear_events(TickEvents& events) {
  events.command_count = 0;
  events.results.clear();
  events.is_reset = false;
  events.has_stepped = false;
  events.has_changes_after_step = false;
  events.has_motor_changes = false;
  events.added_bodies.clear();
  events.added_joints.clear();
  events.removed_bodies.clear();
  events.removed_joints.clear();
}

/// Sets a speed in proportion to the remaining distance. Half of the motor's force also suffices to
/// brake from that speed within the distance.
void steer_motor(JointId joint_id, const MotorTarget& target, physics::Engine& engine) {
  constexpr int64_t kGainPerSecond = 12;
  // Within this distance the motor stops, so that its bodies can sleep.
  constexpr int64_t kTolerance = physics::to_fixed(0.00025);
  constexpr int64_t kTurn = physics::to_fixed(physics::kRadiansPerTurn);
  const physics::JointDefinition joint = *engine.find_joint(joint_id);
  int64_t distance = int64_t{target.position} - *engine.find_joint_position(joint_id);
  if (joint.type == physics::JointType::kRevolute && !joint.has_limits &&
      std::abs(distance) > kTurn / 2) {
    distance -= distance > 0 ? kTurn : -kTurn;
  }
  physics::Fixed speed = std::abs(distance) > kTolerance
                             ? physics::clamp_magnitude(distance * kGainPerSecond, target.speed_max)
                             : 0;
  if (speed != 0) {
    const int64_t square = std::abs(distance) * engine.estimate_motor_acceleration(joint_id);
    speed = physics::clamp_magnitude(speed, physics::narrow(physics::compute_square_root(square)));
  }
  // Cannot fail, because the target passed is_valid_motor_target().
  std::ignore = engine.set_motor(joint_id, speed, joint.motor_force_max);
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

std::optional<physics::EngineVersion> find_engine_upgrade(std::span<const TickCommand> commands) {
  if (commands.empty()) {
    return std::nullopt;
  }
  const auto version = decode_engine_upgrade(commands.back().sender, commands.back().data);
  return version && physics::validate_engine_version(*version) ? version : std::nullopt;
}

Result<CurrentWorld> CurrentWorld::create(ByteView scene_bytes) {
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
  if (scene->match) {
    state.match.emplace();
    TickEvents unused_events;
    MatchController(state, unused_events).enter_lobby();
  }
  return CurrentWorld(std::move(state));
}

void CurrentWorld::run_tick(std::span<const TickCommand> commands) {
  apply_commands(commands, commands.size());
  events_.command_count += open_tick_->upgrade_count;
  if (!state_.controls.is_paused || open_tick_->is_step_requested) {
    step();
  }
  open_tick_.reset();
  state_.hash = compute_hash();
  if (state_.match) {
    state_.hash = mix_bits(state_.hash ^ update_match_hash(*state_.match));
  }
}

void CurrentWorld::apply_commands(std::span<const TickCommand> commands, size_t end_index) {
  if (!open_tick_) {
    clear_events(events_);
    if (state_.match) {
      state_.match->tick_events.clear();
    }
    state_.tick = state_.tick.next();
    const std::optional<physics::EngineVersion> upgrade = find_engine_upgrade(commands);
    if (upgrade) {
      state_.engine.upgrade_to(*upgrade);
      // The views of earlier versions list no motors.
      events_.has_motor_changes = true;
    }
    open_tick_ = OpenTick{.upgrade_count = upgrade ? 1U : 0U, .is_step_requested = false};
  }
  CommandExecutor executor(state_, events_, open_tick_->is_step_requested);
  end_index = std::min(end_index, commands.size() - open_tick_->upgrade_count);
  for (const TickCommand& command : commands.first(end_index).subspan(events_.command_count)) {
    executor.execute_command(command);
  }
  open_tick_->is_step_requested = executor.is_step_requested();
}

std::string_view CurrentWorld::get_body_name(BodyId body_id) const {
  const BodyNames& names = state_.scene->body_names;
  const auto entry = names.find(body_id.value - state_.counters.first_scene_body_id.value);
  return entry != names.end() ? std::string_view(entry->second) : std::string_view();
}

std::optional<BodyIdRange> CurrentWorld::find_scene_bodies() const {
  const BodyIdRange range{state_.counters.first_scene_body_id, state_.scene->body_count};
  return range.first_id.value != 0 || range.count == 0 ? std::optional(range) : std::nullopt;
}

void CurrentWorld::prefetch(PrefetchStage stage) const {
  state_.engine.prefetch(stage);
  if (stage == PrefetchStage::kHeaders) {
    prefetch_object(&state_.scene->bounds);
    prefetch_elements(state_.ownership.body_owners.get_entries());
    prefetch_elements(state_.ownership.joint_owners.get_entries());
    prefetch_elements(state_.ownership.rovers.get_entries());
    prefetch_elements(state_.holds.get_entries());
    prefetch_elements(state_.motor_targets.get_entries());
    prefetch_elements(state_.rover_starts.get_entries());
  } else if (stage == PrefetchStage::kLists) {
    for (const auto& entry : state_.holds.get_entries()) {
      state_.engine.prefetch_lookup(entry.key.body_id);
    }
  }
}

void CurrentWorld::step() {
  physics::Engine& engine = state_.engine;
  apply_holds(state_.holds, engine);
  for (const auto& [joint_id, target] : state_.motor_targets.get_entries()) {
    steer_motor(joint_id, target, engine);
  }
  engine.step();
  events_.has_stepped = true;
  if (state_.match) {
    evaluate_rules(state_, events_);
  }
}

uint64_t CurrentWorld::compute_hash() const {
  const Ownership& ownership = state_.ownership;
  const Counters& counters = state_.counters;
  // The engine's own scrub advances only when it steps.
  const uint64_t scrub_hash =
      state_.controls.is_paused ? state_.engine.compute_scrub_hash(state_.tick.value) : 0;
  return hash_words(std::to_array<uint64_t>(
      {state_.hash, state_.tick.value, state_.engine.compute_hash() + scrub_hash,
       pack_controls(state_.controls),
       uint64_t{counters.non_dynamic_body_count} << 32 | counters.placement_count,
       counters.next_reset_tick.value, hash_bytes(ownership.body_owners.get_bytes()),
       hash_bytes(ownership.joint_owners.get_bytes()), hash_bytes(ownership.rovers.get_bytes()),
       hash_bytes(ownership.blocked_participants.get_bytes()), hash_bytes(state_.holds.get_bytes()),
       counters.first_scene_body_id.value, hash_bytes(state_.motor_targets.get_bytes()),
       hash_bytes(state_.rover_starts.get_bytes())}));
}

bool CurrentWorld::is_idle() const {
  const match::Phase phase =
      state_.match ? state_.match->scoreboard.status.phase : match::Phase::kLobby;
  const bool has_running_clock =
      phase == match::Phase::kCountdown || phase == match::Phase::kRunning;
  return state_.controls.is_paused ||
         (!has_running_clock && state_.holds.get_size() == 0 && !state_.engine.has_awake_bodies());
}

void CurrentWorld::corrupt_body(bool is_awake, uint64_t seed) {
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

}  // namespace tickarena::world
