#pragma once

#include <cstdint>
#include <optional>
#include <span>
#include <string>
#include <variant>

#include "simulation/match/report.hpp"
#include "simulation/world/current_world.hpp"
#include "simulation/world/frozen_world.hpp"

namespace tickarena::world {

/// The deterministic state machine of one arena. Its state is a function of the scene and the
/// commands of each tick alone. It runs every released engine version: a scene or checkpoint names
/// its version, and a logged command (formats/engine_upgrade.hpp) raises it.
///
/// One thread at a time may use a world. A copy is cheap, so save() can run on one elsewhere.
class World {
 public:
  /// Returns the world at tick 0. `scene_bytes` is the untrusted output of encode_scene(), or of
  /// save() for a fork. A fork keeps the physical state and the controls. It drops ownership and
  /// held commands, because participant ids are per arena.
  [[nodiscard]] static Result<World> create(ByteView scene_bytes);
  /// Loads the untrusted output of save(). Returns kUnsupportedVersion or kCorruptData.
  [[nodiscard]] static Result<World> load(ByteView checkpoint);
  /// Appends a checkpoint to `output`. Equal states give equal bytes.
  void save(Bytes& output) const;

  /// Applies `commands` in order, steps unless the world is paused, and computes the next hash.
  void run_tick(std::span<const TickCommand> commands);
  /// Runs the part of run_tick(`commands`) that precedes the command at `end_index`. Until
  /// run_tick() completes the tick with the same `commands`, only get_tick() and calls with a
  /// higher `end_index` are valid.
  void apply_commands(std::span<const TickCommand> commands, size_t end_index);
  /// Prefetches what the next run_tick() will probably read.
  void prefetch(PrefetchStage stage) const;

  /// Returns the last complete tick.
  [[nodiscard]] Tick get_tick() const;
  /// Covers the state after get_tick() and the hash before it.
  [[nodiscard]] uint64_t get_hash() const;
  /// Returns what the last run_tick() did.
  [[nodiscard]] const TickEvents& get_events() const;
  /// Returns true if no body can move without a further command.
  [[nodiscard]] bool is_idle() const;

  [[nodiscard]] EngineView get_engine() const;
  /// Returns the name that the scene gives the body; empty if there is none.
  [[nodiscard]] std::string_view get_body_name(BodyId body_id) const;
  /// Returns the ids that the scene's bodies have since the last reset, in the scene's order.
  /// Returns nothing if a state from before engine version 4 does not determine them.
  [[nodiscard]] std::optional<BodyIdRange> find_scene_bodies() const;
  /// Returns the binary scene that a reset restores, or kUnsupportedVersion for a frozen world.
  [[nodiscard]] Result<ByteView> find_scene_bytes() const;
  [[nodiscard]] const Rectangle& get_bounds() const;
  [[nodiscard]] const Controls& get_controls() const;
  [[nodiscard]] const Ownership& get_ownership() const;
  /// Returns nothing unless the joint's motor steers toward a position, and for a frozen world.
  [[nodiscard]] std::optional<MotorTarget> find_motor_target(JointId joint_id) const;
  /// Returns nothing if the scene has no match. Valid until the world runs a tick or is moved.
  [[nodiscard]] std::optional<MatchReference> find_match() const;

  /// Returns the rounds that the world holds, or kNotFound if the scene has no match.
  [[nodiscard]] Result<match::Results> collect_results() const;

  /// Names the first body, joint or participant and the field in which the two states differ.
  [[nodiscard]] std::optional<std::string> find_difference(const World& other_world) const;

  /// Fault injection: displaces a body whose sleep state is `is_awake`. `seed` selects the body and
  /// the distance. Corrupts the hash chain if there is no such body.
  void corrupt_body(bool is_awake, uint64_t seed);

 private:
  explicit World(std::variant<CurrentWorld, FrozenWorld> world) : world_(std::move(world)) {}

  /// Replaces a frozen world if `commands` end with the upgrade to the newest version.
  void upgrade_if_logged(std::span<const TickCommand> commands);

  std::variant<CurrentWorld, FrozenWorld> world_;
};

}  // namespace tickarena::world
