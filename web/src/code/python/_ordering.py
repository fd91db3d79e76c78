"""Python's order of a dictionary's keys and of equal items in a sort. See python_ordering.ts."""

import builtins
from collections import OrderedDict

if False:  # MicroPython ignores annotations, and has no module `typing`.
    from typing import Callable, Iterable


def make_dict(entries: "list[tuple]") -> OrderedDict:
    """`{}` and a trailing comma give an empty entry."""
    return OrderedDict([entry for entry in entries if entry])


def drop_order(value: object) -> object:
    """An OrderedDict equals only another one, and only in the same order."""
    if type(value) is not OrderedDict:
        return value
    return {key: drop_order(item) for key, item in value.items()}


def sorted(items: "Iterable", *, key: "Callable | None" = None, reverse: bool = False) -> list:
    if key is None:
        return builtins.sorted(items, reverse=reverse)
    sign = -1 if reverse else 1
    entries = [(key(item), sign * index, item) for index, item in enumerate(items)]
    return [entry[2] for entry in builtins.sorted(entries, reverse=reverse)]


def get_sort_method(target: object) -> "Callable":
    def sort_list(**options: object) -> None:
        target[:] = sorted(target, **options)

    return sort_list if type(target) is list else target.sort
