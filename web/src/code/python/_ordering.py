"""Python's order of a dictionary's keys and of equal items in a sort. See python_ordering.ts."""

import builtins
from collections import OrderedDict

if False:  # MicroPython ignores annotations, and has no module `typing`.
    from typing import Callable, Iterable


def make_dict(entries: "list[tuple]") -> OrderedDict:
    """`{}` and a trailing comma give an empty entry."""
    return OrderedDict([entry for entry in entries if entry])


def make_dict_from_keys(keys: "Iterable", value: object = None) -> OrderedDict:
    return OrderedDict([(key, value) for key in keys])


def has_dict(value: object) -> bool:
    kind = type(value)
    if kind is list or kind is tuple:
        for item in value:
            if has_dict(item):
                return True
    return kind is dict or kind is OrderedDict


def drop_order(value: object) -> object:
    """An OrderedDict equals only another one, and only in the same order."""
    if not has_dict(value):
        return value
    if isinstance(value, dict):
        return {key: drop_order(item) for key, item in value.items()}
    return type(value)([drop_order(item) for item in value])


class _SearchKey:
    def __init__(self, value: object) -> None:
        self.value = drop_order(value)

    def __eq__(self, other: object) -> bool:
        return self.value == drop_order(other)


def make_search_key(value: object) -> object:
    """Returns what a search in a sequence compares with the items in place of `value`."""
    return _SearchKey(value) if has_dict(value) else value


def get_search_method(target: object, name: str) -> "Callable":
    method = getattr(target, name)
    if type(target) not in (list, tuple):
        return method
    return lambda value, *bounds: method(make_search_key(value), *bounds)


def get_type(*values: object) -> type:
    kind = type(*values)
    return dict if kind is OrderedDict else kind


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
