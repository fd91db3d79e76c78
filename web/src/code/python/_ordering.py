"""Python's order of a dictionary's keys and of equal items in a sort. See python_ordering.ts."""

import builtins
from collections import OrderedDict

if False:  # MicroPython ignores annotations, and has no module `typing`.
    from typing import Callable, Iterable

# Of the nested containers whose order a comparison ignores. They may form a cycle.
_DEPTH_MAX = 6

# For each call site, the names of each of its keyword arguments and `**` mappings.
_site_names: "dict[int, dict[int, list]]" = {}
# Of the call that has evaluated a keyword argument last, which is the next to begin.
_current_site = 0


def make_dict(entries: "list[tuple]") -> OrderedDict:
    """`{}` and a trailing comma give an empty entry."""
    return OrderedDict([entry for entry in entries if entry])


def make_dict_from_keys(keys: "Iterable", value: object = None) -> OrderedDict:
    return OrderedDict([(key, value) for key in keys])


def record_keyword(site: int, index: int, name: "str | None", value: "Iterable") -> object:
    """Returns `value`, a call's keyword argument at `index`. `name` is None for `**value`."""
    global _current_site
    _current_site = site
    _site_names.setdefault(site, {})[index] = [name] if name else list(value)
    return value


def order_keywords(keywords: dict) -> OrderedDict:
    """MicroPython passes `keywords` in a hash table."""
    groups = builtins.sorted(_site_names.get(_current_site, {}).items())
    names = [name for _, group in groups for name in group if name in keywords]
    return OrderedDict([(name, keywords[name]) for name in names + list(keywords)])


def call_dict(*values: "Iterable", **keywords: object) -> OrderedDict:
    ordered_keywords = order_keywords(keywords)
    result = OrderedDict(*values)
    result.update(ordered_keywords)
    return result


def has_dict(value: object, depth: int = _DEPTH_MAX) -> bool:
    kind = type(value)
    if depth > 0 and (kind is list or kind is tuple):
        for item in value:
            if has_dict(item, depth - 1):
                return True
    return kind is dict or kind is OrderedDict


def drop_order(value: object, depth: int = _DEPTH_MAX) -> object:
    """An OrderedDict equals only another one, and only in the same order."""
    if depth == 0 or not has_dict(value, depth):
        return value
    if isinstance(value, dict):
        return {key: drop_order(item, depth - 1) for key, item in value.items()}
    return type(value)([drop_order(item, depth - 1) for item in value])


class _SearchKey:
    def __init__(self, value: object) -> None:
        self.value = drop_order(value)

    def __eq__(self, other: object) -> bool:
        return self.value == drop_order(other)


def _make_search_key(value: object) -> object:
    return _SearchKey(value) if has_dict(value) else value


class _Sequence:
    def __init__(self, items: "list | tuple") -> None:
        self.items = items

    def __contains__(self, value: object) -> bool:
        return _make_search_key(value) in self.items


def make_searchable(container: object) -> object:
    """Returns what takes the place of the right operand of `in`."""
    return _Sequence(container) if type(container) in (list, tuple) else container


def get_search_method(target: object, name: str) -> "Callable":
    method = getattr(target, name)
    if type(target) not in (list, tuple):
        return method
    return lambda value, *bounds: method(_make_search_key(value), *bounds)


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
