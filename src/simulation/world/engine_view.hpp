#pragma once

#include "simulation/physics/engine.hpp"

namespace tickarena::frozen::physics {
class Engine;
}

namespace tickarena::world {

/// Read access to the engine of a world of any version. The methods are those of physics::Engine.
/// Valid until the world runs a tick or is moved.
class EngineView {
 public:
  explicit EngineView(const physics::Engine& engine) : current_engine_(&engine) {}
  explicit EngineView(const frozen::physics::Engine& engine) : frozen_engine_(&engine) {}

  /// Returns null unless the world has the newest engine version.
  [[nodiscard]] const physics::Engine* find_current_engine() const { return current_engine_; }

  [[nodiscard]] physics::EngineVersion get_version() const;
  [[nodiscard]] physics::Settings get_settings() const;
  [[nodiscard]] uint64_t get_step_count() const;
  [[nodiscard]] physics::Statistics get_statistics() const;
  [[nodiscard]] std::span<const physics::BodyIndex> get_moved_bodies() const;

  [[nodiscard]] std::optional<physics::BodyIndex> find_body(BodyId body_id) const;
  [[nodiscard]] physics::BodyIndex get_body_index_limit() const;
  [[nodiscard]] BodyId get_body_id(physics::BodyIndex index) const;
  [[nodiscard]] physics::Pose get_pose(physics::BodyIndex index) const;
  [[nodiscard]] physics::BodyState get_body_state(physics::BodyIndex index) const;
  [[nodiscard]] int64_t get_mass(physics::BodyIndex index) const;
  [[nodiscard]] physics::BodyDefinition get_body_definition(physics::BodyIndex index) const;

  [[nodiscard]] std::optional<physics::JointDefinition> find_joint(JointId joint_id) const;
  [[nodiscard]] std::optional<physics::Fixed> find_joint_position(JointId joint_id) const;
  [[nodiscard]] std::vector<JointId> get_joint_ids() const;

  void cast_rays(physics::Vector2 origin, std::span<const physics::Angle> directions,
                 physics::Fixed length, std::span<std::optional<physics::RayHit>> hits) const;

 private:
  /// Returns `read(engine)` in the types of the current engine.
  template <typename Reader>
  auto read_engine(Reader read) const;

  // Exactly one is set.
  const physics::Engine* current_engine_ = nullptr;
  const frozen::physics::Engine* frozen_engine_ = nullptr;
};

}  // namespace tickarena::world
