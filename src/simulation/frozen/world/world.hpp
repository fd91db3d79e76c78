#pragma once

#include <cstdint>
#include <optional>
#include <span>
#include <string>
#include <vector>

#include "simulation/frozen/formats/command.hpp"
#include "simulation/frozen/physics/engine.hpp"
#include "simulation/frozen/world/scene.hpp"
#include "simulation/frozen/world/world_state.hpp"

namespace tickarena::frozen::world {

/// A command as the log holds it.
struct TickCommand {
  ParticipantId sender;
  bool is_teacher = false;
  /// Any bytes: those that do not decode give CommandStatus::kInvalid.
  ByteView data;
};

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

  /// Returns the last complete tick.
  [[nodiscard]] Tick get_tick() const { return {state_.tick.value - (open_tick_ ? 1 : 0)}; }
  /// Covers the state after get_tick() and the hash before it.
  [[nodiscard]] uint64_t get_hash() const { return state_.hash; }
  /// Returns what the last run_tick() did.
  [[nodiscard]] const TickEvents& get_events() const { return events_; }
  /// Returns true if no body can move without a further command.
  [[nodiscard]] bool is_idle() const;

  [[nodiscard]] const WorldState& get_state() const { return state_; }
  [[nodiscard]] const physics::Engine& get_engine() const { return state_.engine; }
  /// Returns the name that the scene gives the body; empty if there is none.
  [[nodiscard]] std::string_view get_body_name(BodyId body_id) const;
  [[nodiscard]] const Rectangle& get_bounds() const { return state_.scene->bounds; }
  [[nodiscard]] const Controls& get_controls() const { return state_.controls; }
  [[nodiscard]] const Ownership& get_ownership() const { return state_.ownership; }

  /// Names the first body, joint or participant and the field in which the two states differ.
  [[nodiscard]] std::optional<std::string> find_difference(const World& other_world) const;

  /// Fault injection: displaces a body whose sleep state is `is_awake`. `seed` selects the body and
  /// the distance. Corrupts the hash chain if there is no such body.
  void corrupt_body(bool is_awake, uint64_t seed);

 private:
  struct OpenTick {
    uint32_t upgrade_count;
    bool is_step_requested;
  };

  explicit World(WorldState state) : state_(std::move(state)) {}

  [[nodiscard]] static bool is_checkpoint(ByteView bytes);
  [[nodiscard]] static Result<World> create_fork(ByteView checkpoint);

  /// Returns true if `command` is an upgrade to a supported version.
  bool apply_upgrade(const TickCommand& command);
  void step();
  [[nodiscard]] uint64_t compute_hash() const;

  WorldState state_;
  TickEvents events_;
  std::optional<OpenTick> open_tick_;
};

}  // namespace tickarena::frozen::world
