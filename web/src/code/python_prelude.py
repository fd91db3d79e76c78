"""The module `tickarena` of the page's MicroPython. `_page` is in python_runtime.ts."""

import json
import math

import _page

# After this many reads without a wait, a `while` loop waits for a step.
_READ_COUNT_MAX = 16
_read_count = 0


def _encode_arguments(name, values, keywords):
    names = list(getattr(_page.parameters, name).split())
    arguments = dict(zip(names, values))
    if len(values) > len(names) or any(key not in names or key in arguments for key in keywords):
        raise TypeError("%s() takes the arguments (%s)" % (name, ", ".join(names)))
    arguments.update(keywords)
    for key, value in arguments.items():
        if isinstance(value, float) and not math.isfinite(value):
            raise ValueError("%s=%s must be finite" % (key, value))
    try:
        return json.dumps([arguments.get(key) for key in names])
    except (TypeError, ValueError):
        raise TypeError("the arguments of %s() must be numbers" % name)


def _decode_result(text):
    result = json.loads(text)
    if "error" in result:
        raise ValueError(result["error"])
    return result.get("value")


def _make_action(name):
    async def run_action(self, *values, **keywords):
        global _read_count
        _read_count = 0
        arguments = _encode_arguments(name, values, keywords)
        return _decode_result(await _page.runAction(name, arguments))

    return run_action


def _make_sensor(name):
    def read_sensor(self, *values, **keywords):
        global _read_count
        _read_count += 1
        return _decode_result(_page.readSensor(name, _encode_arguments(name, values, keywords)))

    return read_sensor


class Robot:
    pass


for _name in _page.actionNames.split():
    setattr(Robot, _name, _make_action(_name))
for _name in _page.sensorNames.split():
    setattr(Robot, _name, _make_sensor(_name))
robot = Robot()


def input(prompt=""):
    raise OSError("a program in the page has no keyboard input")


async def _poll():
    if _read_count > _READ_COUNT_MAX:
        await robot.wait_seconds(1 / 60)
    return True


async def _wait(value):
    return await value if isinstance(value, _Coroutine) else value


_Coroutine = type(_poll())
