"""Replaces `re`, which takes a count or an assertion that it lacks for ordinary characters."""

import ure

if False:  # MicroPython ignores annotations, and has no module `typing`.
    from typing import Callable


def _check_pattern(pattern: str) -> None:
    is_escaped = False
    for character, following in zip(pattern, pattern[1:] + " "):
        is_count = not is_escaped and character == "{" and following in "0123456789,"
        if is_count or (is_escaped and character in "ABZb"):
            raise ValueError("pattern=%r uses {n}, \\A, \\B, \\Z or \\b, which re lacks" % pattern)
        is_escaped = character == "\\" and not is_escaped


def _add_check(function: "Callable") -> "Callable":
    def call_function(pattern: object, *values: object) -> object:
        if isinstance(pattern, str):
            _check_pattern(pattern)
        return function(pattern, *values)

    return call_function


for _name in ("compile", "match", "search", "sub"):
    globals()[_name] = _add_check(getattr(ure, _name))
