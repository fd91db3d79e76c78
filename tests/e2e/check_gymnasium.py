"""Checks the Gymnasium environment, and prints the return of an episode of line following."""

import math
import unittest
import warnings

import gymnasium
from gymnasium.utils.env_checker import check_env

import tickarena.rover_env  # noqa: F401

warnings.simplefilter("error")
for kind in ("maze", "maze_race", "collect", "football"):
    check_env(gymnasium.make("tickarena/Rover-v0", scene={"kind": kind}).unwrapped)

scene = {"kind": "collect", "match": {"duration_s": 1}}
environment = gymnasium.make("tickarena/Rover-v0", scene=scene, render_mode=None)
assert "tickarena.rover_env:RoverEnv" in environment.spec.to_json()
environment.reset(seed=1)
ends = [environment.step([0, 0, 0])[2:4] for _ in range(20)]
assert ends == [(False, False)] * 19 + [(False, True)], ends
environment.reset()
with unittest.TestCase().assertRaisesRegex(ValueError, "NaN"):
    environment.step([math.nan, 0, 0])

team_rule = {
    "when": "clock",
    "time_s": 0.5,
    "actions": [{"type": "add", "team": "Red", "value": 3}],
}
teams = [{"name": "Red", "color": "#ff0000"}, {"name": "Blue", "color": "#0000ff"}]
scene = {"kind": "empty", "match": {"teams": teams, "rules": [team_rule]}}
environment = gymnasium.make("tickarena/Rover-v0", scene=scene)
environment.reset(seed=1)
rewards = [environment.step([0, 0])[1] for _ in range(20)]
assert sum(rewards) == 3, rewards

environment = gymnasium.make("tickarena/Rover-v0", scene={"kind": "line_following"}, speed_max=1.5)
observation, _ = environment.reset(seed=1)
total_reward, is_done = 0.0, False
while not is_done:
    left, _, right = observation[-3:]
    observation, reward, is_done, _, _ = environment.step([0.5 + right / 2, 0.5 + left / 2])
    total_reward += float(reward)
print(total_reward)
