#pragma once

#include <memory>

#include "simulation/world/engine_view.hpp"
#include "simulation/world/world_state.hpp"

namespace tickarena::frozen::world {
class World;
}

namespace tickarena::world {

inline constexpr physics::EngineVersion kNewestFrozenVersion = physics::kOldestCurrentVersion - 1;

/// Gives a world of simulation/frozen the methods and types of World.
class FrozenWorld {
 public:
  [[nodiscard]] static Result<FrozenWorld> create(ByteView scene_bytes);
  [[nodiscard]] static Result<FrozenWorld> load(ByteView checkpoint);
  void save(Bytes& output) const;

  FrozenWorld(const FrozenWorld& other);
  FrozenWorld(FrozenWorld&& other) noexcept;
  FrozenWorld& operator=(FrozenWorld&& other) noexcept;
  ~FrozenWorld();

  void run_tick(std::span<const TickCommand> commands);
  void apply_commands(std::span<const TickCommand> commands, size_t end_index);
  /// Returns the state with which the newest engine version continues after get_tick(). Returns
  /// nothing during a tick or if upgrade_state() fails.
  [[nodiscard]] std::optional<WorldState> create_upgraded_state() const;

  [[nodiscard]] Tick get_tick() const;
  [[nodiscard]] uint64_t get_hash() const;
  [[nodiscard]] const TickEvents& get_events() const { return events_; }
  [[nodiscard]] bool is_idle() const;

  [[nodiscard]] EngineView get_engine() const;
  [[nodiscard]] std::string_view get_body_name(BodyId body_id) const;
  [[nodiscard]] std::optional<BodyIdRange> find_scene_bodies() const;
  [[nodiscard]] const Rectangle& get_bounds() const { return bounds_; }
  [[nodiscard]] const Controls& get_controls() const { return controls_; }
  [[nodiscard]] const Ownership& get_ownership() const { return ownership_; }

  [[nodiscard]] std::optional<std::string> find_difference(const FrozenWorld& other) const;
  void corrupt_body(bool is_awake, uint64_t seed);

 private:
  explicit FrozenWorld(frozen::world::World&& world);

  void update_converted_state();

  std::unique_ptr<frozen::world::World> world_;
  // Converted from `world_`.
  TickEvents events_;
  Rectangle bounds_;
  Controls controls_;
  Ownership ownership_;
};

}  // namespace tickarena::world
