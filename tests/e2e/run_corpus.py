"""Runs each program of a JSON list on a new Simulation, and prints a JSON list of their traces."""

import contextlib
import io
import json
import sys
import time
from collections.abc import Callable
from typing import Any

from tickarena import Robot, Simulation


class TracedRobot:
    """Prints the name of each call."""

    def __init__(self, robot: Robot) -> None:
        self._robot = robot

    def __getattr__(self, name: str) -> Callable[..., Any]:
        def call_method(*values: Any, **keywords: Any) -> Any:
            if not name.startswith(("get_", "measure_", "read_", "is_")):
                print(f"<{name}>")
            return getattr(self._robot, name)(*values, **keywords)

        return call_method


def run_program(scene: dict[str, Any], source: str) -> dict[str, Any]:
    simulation = Simulation(scene)
    with contextlib.redirect_stdout(io.StringIO()) as output, contextlib.suppress(SystemExit):
        robot = TracedRobot(Robot(simulation))
        # The page's `time` waits in simulated time, and has MicroPython's further names.
        sleeps = {"sleep": 1, "sleep_ms": 1000, "sleep_us": 1_000_000}
        for name, scale in sleeps.items():
            setattr(time, name, lambda count, scale=scale: robot.wait_seconds(count / scale))
        sys.modules["utime"] = time
        exec(source, {"robot": robot, "__name__": "__main__"})
    rover = simulation.get_rover()
    assert rover
    state = [simulation.step_count, rover.x, rover.y, rover.angle]
    return {"lines": output.getvalue().splitlines(), "state": state}


print(json.dumps([run_program(json.loads(sys.argv[1]), text) for text in json.loads(sys.argv[2])]))
