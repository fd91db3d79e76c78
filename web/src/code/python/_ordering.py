"""Python's order of a dictionary's keys and of equal items in a sort. See python_ordering.ts."""

import builtins
import collections

import uctypes

if False:  # MicroPython ignores annotations, and has no module `typing`.
    from typing import Callable, Iterable, Iterator

# The flags of each new mp_map_t, at the address that patchInterpreter() has chosen. The
# interpreter's own tables already exist, and remain hash tables.
_map_flags = uctypes.bytearray_at(32, 1)
_HASH_TABLE_FLAGS = 1
_ORDERED_FLAGS = 5
_map_flags[0] = _ORDERED_FLAGS
# For these types, two keys are equal if neither is less.
_BUILT_IN_KEY_TYPES = {bool, int, float, str, tuple, list}


def check_key(key: object) -> object:
    """Raises TypeError for an unhashable `key`, which an ordered dictionary would accept."""
    try:
        hash(key)
    except TypeError:
        if isinstance(key, tuple):
            for item in key:
                check_key(item)
        elif not isinstance(key, range):  # Hashable in CPython, but not in MicroPython.
            raise
    return key


def check_key_of(container: object, key: object) -> object:
    return check_key(key) if type(container) is dict else key


def _iterate_with_constant_size(dictionary: dict, items: "Iterable") -> "Iterator":
    size = len(dictionary)
    for item in items:
        yield item
        if len(dictionary) != size:
            raise RuntimeError("dictionary changed size during iteration")


def check_size_of(container: object, items: "Iterable") -> "Iterable":
    """`items` is `container` or its view. MicroPython would skip the key after a deleted one."""
    return _iterate_with_constant_size(container, items) if type(container) is dict else items


def make_dict(entries: "list[tuple]") -> dict:
    """`{}` and a trailing comma give an empty entry."""
    return {check_key(key): value for key, value in filter(None, entries)}


def make_hash_table(entries: "Iterable[tuple]") -> dict:
    """As make_dict(), but the result has no order, and finds a key in constant time."""
    _map_flags[0] = _HASH_TABLE_FLAGS
    table: dict = {}
    _map_flags[0] = _ORDERED_FLAGS
    table.update(filter(None, entries))
    return table


def make_hash_table_from_keys(keys: "Iterable", value: object = None) -> dict:
    return make_hash_table((key, value) for key in keys)


def copy_to_hash_table(*arguments: "Iterable", **values: object) -> dict:
    table = make_hash_table(())
    table.update(*arguments, **values)
    return table


class _DefaultDict(collections.defaultdict):
    """A loop over MicroPython's defaultdict would insert the keys 0, 1, ... without end."""

    def __init__(self, default_factory: "Callable | None" = None, **values: object) -> None:
        self.default_factory = default_factory
        self.d = make_hash_table(values.items())

    def __len__(self) -> int:
        return len(self.d)

    def __iter__(self) -> "Iterator":
        raise TypeError("a defaultdict in the page is not iterable; use a dict and setdefault()")


setattr(collections, "defaultdict", _DefaultDict)


class _SetView:
    """The result of keys() or items(), which MicroPython would compare by identity."""

    def __init__(self, view: "Iterable") -> None:
        self.view = view

    def __iter__(self) -> "Iterator":
        return iter(self.view)

    def __len__(self) -> int:
        return len(self.view)

    def __repr__(self) -> str:
        return repr(self.view)

    def __eq__(self, other: object) -> bool:
        is_set = isinstance(other, (_SetView, set, frozenset))
        return is_set and len(self) == len(other) and all(item in other for item in self)


def reversed(items: "Iterable") -> "Iterator":
    """MicroPython would take a dictionary for a sequence."""
    return builtins.reversed(list(items) if isinstance(items, (dict, _SetView)) else items)


def _sort_indices(indices: "list[int]", keys: list) -> "list[int]":
    """A stable merge sort by `keys[index]`, which needs only `<`."""
    if len(indices) < 2:
        return indices
    left = _sort_indices(indices[: len(indices) // 2], keys)
    right = _sort_indices(indices[len(left) :], keys)
    if not keys[right[0]] < keys[left[-1]]:
        return left + right
    merged, left_index = [], 0
    for index in right:
        while left_index < len(left) and not keys[index] < keys[left[left_index]]:
            merged.append(left[left_index])
            left_index += 1
        merged.append(index)
    return merged + left[left_index:]


def sorted(items: "Iterable", *, key: "Callable | None" = None, reverse: bool = False) -> list:
    values = list(items)
    keys = values if key is None else [key(value) for value in values]
    key_types = set(map(type, keys))
    step = -1 if reverse else 1
    # The built-in sort is unstable, but about 20 times as fast.
    if not key_types <= _BUILT_IN_KEY_TYPES:
        indices = _sort_indices(list(range(len(values)))[::step], keys)[::step]
    elif key is None and len(key_types) < 2:
        values.sort(reverse=reverse)
        return values
    else:
        entries = builtins.sorted(zip(keys, range(0, step * len(keys), step)), reverse=reverse)
        indices = [step * entry[1] for entry in entries]
    return [values[index] for index in indices]


def get_method(target: object, name: str) -> "Callable":
    """`name` is "sort", "keys" or "items"."""
    method = getattr(target, name)

    def sort_list(**options: object) -> None:
        target[:] = sorted(target, **options)

    if name == "sort":
        return sort_list if type(target) is list else method
    return (lambda: _SetView(method())) if type(target) is dict else method
