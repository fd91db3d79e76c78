#include "fuzz/seed_arenas.hpp"

#include "world_support/match_scene.hpp"

namespace tickarena::fuzz {

const std::string_view kListedSceneDocument = R"({
"version": 1, "gravity": [0, -9.81], "linear_damping": 0.1, "angular_damping": 0.1,
"bounds": {"min": [-6, 0], "max": [6, 8]}, "starts_asleep": false,
"rover_starts": [{"position": [-4, 0.6], "angle": 1}], "rover_area": {"min": [0, 1], "max": [3, 4]},
"permissions": {"can_move_others": true, "body_quota": 9},
"bodies": [
  {"name": "floor", "type": "static", "size": [12, 1], "position": [0, -0.5]},
  {"name": "beam", "type": "kinematic", "size": [2, 0.2], "position": [0, 2], "angular_velocity": 1},
  {"name": "a", "radius": 0.25, "position": [1, 0.25], "density": 20, "velocity": [1, 0]},
  {"name": "b", "size": [0.5, 0.5], "position": [1.5, 0.25], "friction": 0.9, "restitution": 0.5},
  {"name": "c", "vertices": [[0, 0], [1, 0], [0, 1]], "position": [2.1, 0.4], "angle": 0.1},
  {"name": "d", "radius": 0.3, "position": [2, 1.2]}],
"joints": [
  {"type": "distance", "body_a": "beam", "body_b": "a", "length": 2, "anchor_a": [0.5, 0]},
  {"type": "spring", "body_a": "a", "body_b": "d", "frequency": 3, "damping_ratio": 0.2},
  {"type": "revolute", "body_a": "b", "body_b": "d", "limits": [-1, 1], "motor_speed": 1,
   "motor_force_max": 5},
  {"type": "prismatic", "body_a": "floor", "body_b": "b", "axis_angle": 0.1, "limits": [-2, 2]},
  {"type": "weld", "body_a": "c", "body_b": "d", "anchor_b": [0, -0.5]}]})";

std::vector<RecordedArena> record_seed_arenas(uint32_t tick_count) {
  std::vector<RecordedArena> arenas;
  for (const std::string_view document :
       {kListedSceneDocument, std::string_view(R"({"kind": "pile", "bodies": 10, "rovers": 1})"),
        std::string_view(R"({"kind": "field", "bodies": 6, "rovers": 2})"), kMatchSceneDocument}) {
    RecordedArena& arena = arenas.emplace_back(document, arenas.size());
    while (arena.get_tick().value < tick_count) {
      arena.run_tick();
    }
  }
  return arenas;
}

}  // namespace tickarena::fuzz
