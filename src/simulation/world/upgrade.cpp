#include "simulation/world/upgrade.hpp"

#include "simulation/world/frozen_types.hpp"
#include "simulation/world/population.hpp"
#include "simulation/world/scene_bodies.hpp"

namespace tickarena::world {

Result<physics::Engine> upgrade_engine(frozen::physics::Engine frozen_engine) {
  frozen_engine.upgrade_to(frozen::physics::kNewestEngineVersion);
  Bytes checkpoint;
  frozen_engine.save(checkpoint);
  return physics::Engine::load_version_3(checkpoint);
}

Result<WorldState> upgrade_state(const frozen::world::WorldState& frozen_state) {
  const Result<Scene> scene = decode_scene(frozen_state.scene->bytes);
  TICKARENA_RETURN_IF_ERROR(scene);
  Result<physics::Engine> engine = upgrade_engine(frozen_state.engine);
  TICKARENA_RETURN_IF_ERROR(engine);
  const frozen::world::Counters& counters = frozen_state.counters;
  WorldState state{
      .scene = store_scene(frozen_state.scene->bytes, *scene),
      .engine = std::move(*engine),
      .tick = frozen_state.tick,
      .hash = frozen_state.hash,
      .controls = convert_frozen(frozen_state.controls),
      .counters = {.non_dynamic_body_count = counters.non_dynamic_body_count,
                   .placement_count = counters.placement_count,
                   .next_reset_tick = counters.next_reset_tick,
                   .first_scene_body_id =
                       deduce_scene_bodies(frozen_state).value_or(BodyIdRange{}).first_id},
      .ownership = convert_frozen(frozen_state.ownership)};
  for (const auto& [key, hold] : frozen_state.holds.get_entries()) {
    state.holds.assign({key.sender, key.body_id, static_cast<HoldKind>(key.kind)},
                       {convert_frozen(hold.vector), hold.torque, hold.remaining_step_count});
  }
  for (const auto& [joint_id, target] : frozen_state.motor_targets.get_entries()) {
    state.motor_targets.assign(joint_id, {target.position, target.speed_max});
  }
  for (const auto& [body_id, start] : frozen_state.rover_starts.get_entries()) {
    const StartPose pose{convert_frozen(start.position), start.angle};
    const std::vector<StartPose>& poses = scene->rovers.start_poses;
    const auto index = static_cast<uint32_t>(std::ranges::find(poses, pose) - poses.begin());
    state.rover_starts.assign(body_id,
                              {pose, index < poses.size() ? index : RoverStart::kUnlisted});
  }
  return state;
}

}  // namespace tickarena::world
