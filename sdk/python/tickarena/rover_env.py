"""A Gymnasium environment. It needs the package `gymnasium`, which the rest of the SDK does not."""

import math
from collections.abc import Sequence
from typing import Any

import gymnasium
import numpy

from .simulation import Simulation

_DEFAULT_ANGLES = tuple(index * math.tau / 8 for index in range(8))
# Observations are clipped to this magnitude, in m and m/s.
_OBSERVATION_MAX = 1000


class RoverEnv(gymnasium.Env):  # type: ignore[misc]
    """One rover in a scene. The reward is the change of its score, or its team's if it has one.

    Action, from -1 to 1: left and right wheel speed as fractions of `speed_max`; with a gripper,
    a third value that closes it if positive. Observation: x, y, the heading's cosine and sine,
    velocity x and y, angular velocity, one range per angle, 1 for each floor sensor that is above
    a marking, and with a gripper 1 while it holds a body.
    """

    def __init__(
        self,
        scene: dict[str, Any] | str | bytes = '{"kind": "maze_race"}',
        *,
        step_tick_count: int = 3,
        speed_max: float = 5,
        angles: Sequence[float] = _DEFAULT_ANGLES,
        range_max: float = 10,
        input_delay_ticks: int = 1,
        render_mode: None = None,
    ) -> None:
        if render_mode is not None:
            raise ValueError(f"render_mode={render_mode} must be None; RoverEnv does not render")
        if not 1 <= step_tick_count <= 120 or not 0 < speed_max <= 10:
            raise ValueError(
                f"step_tick_count={step_tick_count} must be from 1 to 120, and "
                f"speed_max={speed_max} above 0 and at most 10"
            )
        self.simulation = Simulation(scene, input_delay_ticks=input_delay_ticks)
        self.simulation.enable_sensors(angles, range_max)
        self._step_tick_count = step_tick_count
        self._speed_max = speed_max
        self._has_gripper = bool((self.simulation.get_match() or {}).get("gripper_reach"))
        self._player = self._read_player()
        self._observation: list[float] = []
        self.action_space = gymnasium.spaces.Box(-1, 1, (2 + self._has_gripper,))
        self.observation_space = gymnasium.spaces.Box(
            -_OBSERVATION_MAX, _OBSERVATION_MAX, self._read_observation().shape
        )

    def reset(
        self, *, seed: int | None = None, options: dict[str, Any] | None = None
    ) -> tuple[Any, dict[str, Any]]:
        """Every episode starts in the same state, because the world has no randomness."""
        super().reset(seed=seed)
        self.simulation.reset()
        self._player = self._read_player()
        return self._read_observation(), {}

    def step(self, action: Sequence[float]) -> tuple[Any, float, bool, bool, dict[str, Any]]:
        """The round's time limit truncates an episode. It terminates when the player finishes or
        is eliminated, or when a rule ends the round.
        """
        if any(math.isnan(value) for value in action):
            raise ValueError(f"action={action} must not contain NaN")
        left, right = (self._speed_max * max(-1.0, min(1.0, float(value))) for value in action[:2])
        self.simulation.drive(left, right, self._step_tick_count)
        if self._has_gripper and (action[2] > 0) != bool(self._player["held_body_id"]):
            self.simulation.set_gripper(bool(action[2] > 0))
        self.simulation.step(self._step_tick_count)
        previous_score, self._player = self._player["score"], self._read_player()
        reward = float(self._player["score"] - previous_score)
        is_truncated = (
            self._player["is_done"]
            and self._player["status"] == "playing"
            and (self.simulation.get_clock() or {}).get("remaining_s") == 0
        )
        is_terminated = self._player["is_done"] and not is_truncated
        return self._read_observation(), reward, is_terminated, is_truncated, {}

    def close(self) -> None:
        self.simulation.close()

    def _read_player(self) -> dict[str, Any]:
        if not (scoreboard := self.simulation.get_scoreboard()):
            return {"score": 0, "is_done": False}
        player = next(entry for entry in scoreboard["players"] if not entry["is_inherited"])
        is_done = scoreboard["phase"] != "running" or player["status"] != "playing"
        # A team's score includes those of its players.
        scorer = next(
            (team for team in scoreboard["teams"] if team["name"] == player["team"]), player
        )
        return {**player, "score": scorer["score"], "is_done": is_done}

    def _read_observation(self) -> Any:
        # The last observation remains if the rover has left the world.
        if reading := self.simulation.get_reading():
            self._observation = [
                *(reading.x, reading.y, math.cos(reading.angle), math.sin(reading.angle)),
                *(reading.velocity_x, reading.velocity_y, reading.angular_velocity),
                *(hit.distance for hit in reading.ranges),
                *(color is not None for color in self.simulation.get_floor_colors()),
                *([bool(self._player["held_body_id"])] if self._has_gripper else []),
            ]
        return numpy.array(self._observation, numpy.float32).clip(
            -_OBSERVATION_MAX, _OBSERVATION_MAX
        )


gymnasium.register("tickarena/Rover-v0", entry_point=f"{__name__}:RoverEnv")
