"""The module `tickarena` of the page's MicroPython. `_page` is in python_runtime.ts."""

import json
import math

import _page
import _waits

if False:  # MicroPython ignores annotations, and has no module `typing`.
    from typing import Callable


def _encode_arguments(name: str, values: tuple, keywords: dict) -> str:
    names = list(getattr(_page.parameters, name).split())
    arguments = dict(zip(names, values))
    if len(values) > len(names) or any(key not in names or key in arguments for key in keywords):
        raise TypeError("%s() takes the arguments (%s)" % (name, ", ".join(names)))
    arguments.update(keywords)
    for key, value in arguments.items():
        if isinstance(value, float) and not math.isfinite(value):
            raise ValueError("%s=%s must be finite" % (key, value))
        if not (value is None or isinstance(value, (int, float, str))):
            raise TypeError("%s=%r of %s() must be a number" % (key, value, name))
    return json.dumps([arguments.get(key) for key in names])


def _decode_result(text: str) -> object:
    result = json.loads(text)
    if "error" in result:
        raise ValueError(result["error"])
    return result.get("value")


def _make_method(name: str, is_sensor: bool) -> "Callable":
    async def call_robot(self: "Robot", *values: object, **keywords: object) -> object:
        arguments = _encode_arguments(name, values, keywords)
        if not is_sensor:
            _waits.begin_wait(name)
        elif not _waits.can_wait():
            _waits.count_read(name)
            return _decode_result(_page.readSensor(name, arguments))
        return _decode_result(await _page.callRobot(name, arguments))

    return _waits.make_resumable(call_robot, name)


class Robot:
    pass


for _name in _page.actionNames.split():
    setattr(Robot, _name, _make_method(_name, is_sensor=False))
for _name in _page.sensorNames.split():
    setattr(Robot, _name, _make_method(_name, is_sensor=True))
robot = Robot()


def input(prompt: str = "") -> str:
    raise OSError("a program in the page has no keyboard input")
