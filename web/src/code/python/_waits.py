"""Runs the coroutines into which python_waits.ts turns a program's functions.

Only call_function() and start_function() get such a coroutine. For any other caller it runs to its
end at once, and a wait in it is an error. So a wrong guess of the rewriter never skips a wait.
"""

import _page

if False:  # MicroPython ignores annotations, and has no module `typing`.
    from typing import Callable, Coroutine

# MicroPython collects garbage only when JavaScript resumes it.
_ITERATION_COUNT_MAX = 10_000
# As in sdk/typescript/src/robot.ts.
_READ_COUNT_MAX = 16
# More reads without a wait are taken for a loop that waits for a sensor.
_BLOCKED_READ_COUNT_MAX = 20_000

_is_awaited = False
# The number of running coroutines whose caller cannot wait.
_blocked_depth = 0
_iteration_count = 0
# The reads that Robot has not counted, because they could not wait for a step.
_read_count = 0
# Raised again at each opportunity, because an `except` of the program may have caught it.
_wait_error: "SyntaxError | None" = None


# Stands in for a StopIteration that has left a coroutine, which would make it a RuntimeError.
EscapedStopIteration = type("StopIteration", (Exception,), {})
_CATCHES_STOP_ITERATION = "StopIteration" in _page.source


def _is_stop_iteration(error: Exception) -> bool:
    return type(error) is EscapedStopIteration or error.args == ("generator raised StopIteration",)


async def _pass_stop_iteration(coroutine: "Coroutine") -> object:
    try:
        return await coroutine
    except RuntimeError as error:
        raise EscapedStopIteration() if _is_stop_iteration(error) else error


def _run_function(start: "Callable", values: tuple, keywords: dict) -> object:
    global _is_awaited, _blocked_depth
    if _is_awaited:
        _is_awaited = False
        coroutine = start(*values, **keywords)
        return _pass_stop_iteration(coroutine) if _CATCHES_STOP_ITERATION else coroutine
    coroutine = start(*values, **keywords)
    _blocked_depth += 1
    try:
        coroutine.send(None)
    except StopIteration as stop:
        return stop.value
    except (RuntimeError, EscapedStopIteration) as error:
        raise StopIteration() if _is_stop_iteration(error) else error
    finally:
        _blocked_depth -= 1
    fail_wait(start.__name__)


# A function has no attributes. Its globals identify a wrapper, also through a bound method.
_WRAPPER_GLOBALS = {"__run__": _run_function}
# Names of special methods cannot collide with that of the function.
_WRAPPER_SOURCE = """def wrap(__start__):
    def {0}(*values, **keywords):
        return __run__(__start__, values, keywords)
    return {0}"""
_factories: "dict[str, Callable]" = {}


def make_resumable(start: "Callable", name: str = "") -> "Callable":
    """Returns an ordinary function, by default with the name of the coroutine function `start`."""
    name = name or start.__name__.replace("<lambda>", "_lambda")
    if name not in _factories:
        exec(_WRAPPER_SOURCE.format(name), _WRAPPER_GLOBALS)
        _factories[name] = _WRAPPER_GLOBALS["wrap"]
    return _factories[name](start)


async def _return_value(value: object) -> object:
    return value


def _make_caller(convert_result: "Callable") -> "Callable":
    def call(*values: object, **keywords: object) -> object:
        global _is_awaited
        function = values[0]
        if getattr(function, "__globals__", None) is not _WRAPPER_GLOBALS:
            return convert_result(function(*values[1:], **keywords))
        _is_awaited = True
        try:
            return function(*values[1:], **keywords)
        finally:
            _is_awaited = False

    return call


# Both call their first argument with the others. The second is for the program's own `await`.
call_function = _make_caller(_return_value)
start_function = _make_caller(lambda awaitable: awaitable)


def make_partial(function: "Callable", *values: object, **keywords: object) -> "Callable":
    """Replaces functools.partial(), which could not wait."""

    def start(*more_values: object, **more_keywords: object) -> object:
        return call_function(function, *(values + more_values), **(keywords | more_keywords))

    return make_resumable(start, "partial")


def can_wait() -> bool:
    return _blocked_depth == 0


def check_waits() -> None:
    if _wait_error:
        raise _wait_error


def fail_wait(name: str) -> None:
    global _wait_error
    _wait_error = _wait_error or SyntaxError(_page.describeWaitError(name))
    check_waits()


def begin_wait(name: str) -> None:
    global _read_count
    if _wait_error or not can_wait():
        fail_wait(name)
    _read_count = 0


def count_read(sensor_name: str = "") -> None:
    """`sensor_name` is omitted for a clock, which advances without a wait."""
    global _read_count
    _read_count += 1
    if sensor_name and _read_count > _BLOCKED_READ_COUNT_MAX:
        fail_wait("a loop of " + sensor_name)


def is_poll_due() -> bool:
    """Each iteration of a loop that can wait calls this, and then perhaps poll_page()."""
    global _iteration_count
    _iteration_count += 1
    if _wait_error:
        raise _wait_error
    return _blocked_depth == 0 and (
        _read_count > _READ_COUNT_MAX or _iteration_count > _ITERATION_COUNT_MAX
    )


async def poll_page() -> None:
    global _iteration_count, _read_count
    _iteration_count = 0
    read_count = 0
    if _read_count > _READ_COUNT_MAX:
        read_count, _read_count = _READ_COUNT_MAX + 1, 0
    await _page.countReads(read_count)


def check_syntax() -> None:
    """Reports an error in the program's own words, before the rewriter sees it."""
    try:
        compile(_page.source, "<stdin>", "exec")
    except SyntaxError as error:
        # The page allows `await` at the top level, and compile() does not.
        if "await" not in str(error):
            raise
