#pragma once

#include "simulation/world/engine_view.hpp"
#include "simulation/world/world_state.hpp"

namespace tickarena::world {

/// Returns the supported version to which a tick with these `commands` changes.
[[nodiscard]] std::optional<physics::EngineVersion> find_engine_upgrade(
    std::span<const TickCommand> commands);

/// A world of the newest engine version. World documents the methods.
class CurrentWorld {
 public:
  explicit CurrentWorld(WorldState state) : state_(std::move(state)) {}

  [[nodiscard]] static Result<CurrentWorld> create(ByteView scene_bytes);
  [[nodiscard]] static Result<CurrentWorld> load(ByteView checkpoint);
  void save(Bytes& output) const;

  void run_tick(std::span<const TickCommand> commands);
  void apply_commands(std::span<const TickCommand> commands, size_t end_index);
  void prefetch(PrefetchStage stage) const;

  [[nodiscard]] Tick get_tick() const { return {state_.tick.value - (open_tick_ ? 1 : 0)}; }
  [[nodiscard]] uint64_t get_hash() const { return state_.hash; }
  [[nodiscard]] const TickEvents& get_events() const { return events_; }
  [[nodiscard]] bool is_idle() const;

  [[nodiscard]] EngineView get_engine() const { return EngineView(state_.engine); }
  [[nodiscard]] std::string_view get_body_name(BodyId body_id) const;
  [[nodiscard]] std::optional<BodyIdRange> find_scene_bodies() const;
  [[nodiscard]] ByteView get_scene_bytes() const { return state_.scene->bytes; }
  [[nodiscard]] const Rectangle& get_bounds() const { return state_.scene->bounds; }
  [[nodiscard]] const Controls& get_controls() const { return state_.controls; }
  [[nodiscard]] const Ownership& get_ownership() const { return state_.ownership; }
  [[nodiscard]] std::optional<MotorTarget> find_motor_target(JointId joint_id) const {
    return state_.motor_targets.contains(joint_id)
               ? std::optional(state_.motor_targets.get_value(joint_id))
               : std::nullopt;
  }
  [[nodiscard]] std::optional<MatchReference> find_match() const {
    return state_.match ? std::optional(MatchReference{*state_.scene->match, *state_.match})
                        : std::nullopt;
  }

  [[nodiscard]] std::optional<std::string> find_difference(const CurrentWorld& other_world) const;
  void corrupt_body(bool is_awake, uint64_t seed);

 private:
  struct OpenTick {
    uint32_t upgrade_count;
    bool is_step_requested;
  };

  [[nodiscard]] static bool is_checkpoint(ByteView bytes);
  [[nodiscard]] static Result<CurrentWorld> create_fork(ByteView checkpoint);

  void step();
  [[nodiscard]] uint64_t compute_hash() const;

  WorldState state_;
  TickEvents events_;
  std::optional<OpenTick> open_tick_;
};

}  // namespace tickarena::world
