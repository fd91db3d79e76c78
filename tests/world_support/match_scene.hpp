#pragma once

#include <string_view>

namespace tickarena {

/// A small scene with every trigger, action, zone shape and item of equipment.
inline constexpr std::string_view kMatchSceneDocument = R"({
"linear_damping": 2, "angular_damping": 2, "bounds": {"min": [-3, -3], "max": [3, 3]},
"bodies": [{"radius": 0.2, "tags": ["ball"], "position": [0, 0.4], "velocity": [0, 5]},
           {"size": [0.4, 0.4], "position": [0, -0.4], "tags": ["crate"], "velocity": [0, -4]}],
"match": {
  "title": "Test", "instructions": "Play.", "countdown_s": 0.05, "duration_s": 2,
  "phases": {"running": {"can_build": true, "can_return_rover": true}},
  "counters": ["score", "visits"], "floor_sensors": [[0.5, 0]],
  "gripper": {"tags": ["ball", "crate"], "reach": 2},
  "teams": [{"name": "Red", "color": "#ff0000", "rover_starts": [{"position": [-1.2, 0]}]},
            {"name": "Blue", "color": "#0000ff", "rover_area": {"min": [1, -2], "max": [2, 2]}}],
  "zones": [{"name": "goal", "size": [6, 1], "position": [0, 2], "color": "#00ff00"},
            {"name": "ring", "radius": 2.2},
            {"name": "line", "line": [[-3, -1.6], [0, -1.8], [3, -1.6]], "width": 0.2},
            {"name": "corner", "vertices": [[-1, -1], [1, -1], [0, 1]]}],
  "rules": [
    {"when": "enter", "body": "ball", "zone": "goal", "event": "Goal", "actions": [
      {"type": "add", "team": "Red"}, {"type": "return_body"}, {"type": "return_rovers"}]},
    {"when": "enter", "body": "crate", "zone": "line", "actions": [
      {"type": "add", "value": 5}, {"type": "remove_body"}]},
    {"when": "leave", "body": "rover", "zone": "ring", "team": "Blue", "event": "Out",
     "actions": [{"type": "eliminate"}, {"type": "return_body"}]},
    {"when": "stay", "body": "rover", "zone": "ring", "time_s": 0.25,
     "actions": [{"type": "add", "counter": "visits"}]},
    {"when": "enter", "body": "rover", "zone": "corner", "counter": "visits", "value": 1,
     "actions": [{"type": "set", "value": 7}]},
    {"when": "player_counter", "counter": "visits", "value": 6, "actions": [{"type": "finish"}]},
    {"when": "team_counter", "value": 12, "actions": [{"type": "end_round"}]},
    {"when": "clock", "time_s": 1, "event": "Half time"}]}})";

}  // namespace tickarena
