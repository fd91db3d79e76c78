#include "simulation/world/engine_view.hpp"

#include "simulation/world/frozen_types.hpp"

namespace tickarena::world {

template <typename Reader>
auto EngineView::read_engine(Reader read) const {
  if (current_engine_ != nullptr) {
    return read(*current_engine_);
  }
  if constexpr (std::is_same_v<decltype(read(*current_engine_)), decltype(read(*frozen_engine_))>) {
    return read(*frozen_engine_);
  } else {
    return convert_frozen(read(*frozen_engine_));
  }
}

physics::EngineVersion EngineView::get_version() const {
  return current_engine_ != nullptr ? current_engine_->get_version()
                                    : frozen_engine_->get_version();
}

physics::Settings EngineView::get_settings() const {
  return read_engine([](const auto& engine) { return engine.get_settings(); });
}

uint64_t EngineView::get_step_count() const {
  return read_engine([](const auto& engine) { return engine.get_step_count(); });
}

physics::Statistics EngineView::get_statistics() const {
  return read_engine([](const auto& engine) { return engine.get_statistics(); });
}

std::span<const physics::BodyIndex> EngineView::get_moved_bodies() const {
  return read_engine([](const auto& engine) { return engine.get_moved_bodies(); });
}

std::optional<physics::BodyIndex> EngineView::find_body(BodyId body_id) const {
  return read_engine([&](const auto& engine) { return engine.find_body(body_id); });
}

physics::BodyIndex EngineView::get_body_index_limit() const {
  return read_engine([](const auto& engine) { return engine.get_body_index_limit(); });
}

BodyId EngineView::get_body_id(physics::BodyIndex index) const {
  return read_engine([&](const auto& engine) { return engine.get_body_id(index); });
}

physics::Pose EngineView::get_pose(physics::BodyIndex index) const {
  return read_engine([&](const auto& engine) { return engine.get_pose(index); });
}

physics::BodyState EngineView::get_body_state(physics::BodyIndex index) const {
  return read_engine([&](const auto& engine) { return engine.get_body_state(index); });
}

int64_t EngineView::get_mass(physics::BodyIndex index) const {
  return read_engine([&](const auto& engine) { return engine.get_mass(index); });
}

physics::BodyDefinition EngineView::get_body_definition(physics::BodyIndex index) const {
  return read_engine([&](const auto& engine) { return engine.get_body_definition(index); });
}

std::optional<physics::JointDefinition> EngineView::find_joint(JointId joint_id) const {
  return read_engine([&](const auto& engine) { return engine.find_joint(joint_id); });
}

std::optional<physics::Fixed> EngineView::find_joint_position(JointId joint_id) const {
  return read_engine([&](const auto& engine) { return engine.find_joint_position(joint_id); });
}

std::vector<JointId> EngineView::get_joint_ids() const {
  return read_engine([](const auto& engine) { return engine.get_joint_ids(); });
}

void EngineView::cast_rays(physics::Vector2 origin, std::span<const physics::Angle> directions,
                           physics::Fixed length,
                           std::span<std::optional<physics::RayHit>> hits) const {
  if (current_engine_ != nullptr) {
    current_engine_->cast_rays(origin, directions, length, hits);
    return;
  }
  std::vector<std::optional<frozen::physics::RayHit>> frozen_hits(directions.size());
  frozen_engine_->cast_rays({origin.x, origin.y}, directions, length, frozen_hits);
  std::ranges::transform(frozen_hits, hits.begin(),
                         [](const auto& hit) { return convert_frozen(hit); });
}

}  // namespace tickarena::world
