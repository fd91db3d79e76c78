"""CPython's rounding, formats and case methods. See python_formats.ts."""

import builtins
import json
import math
import struct

import _page
import uctypes
from _ordering import make_hash_table

if False:  # MicroPython ignores annotations, and has no module `typing`.
    from typing import Callable

# Larger powers of ten are not exact as floats.
_DIGIT_COUNT_MAX = 22
_CACHE_SIZE_MAX = 256
_native_format = str.format
_cache = make_hash_table(())


def _call_page(name: str, text: str) -> object:
    """Returns the result of the function `name` of TEXT_FUNCTIONS, which must not be changed."""
    key = name, text
    if key not in _cache:
        if len(_cache) >= _CACHE_SIZE_MAX:
            _cache.clear()
        _cache[key] = json.loads(_page.callTextFunction(name, json.dumps(text)))
    return _cache[key]


def round(number: object, ndigits: "int | None" = None) -> object:
    if ndigits is None:
        return builtins.round(number)
    if type(number) is not float or abs(ndigits) > _DIGIT_COUNT_MAX:
        return builtins.round(number, ndigits)
    product = abs(number) * 10.0**ndigits
    if ndigits >= 0 and product % 1 != 0.5 and product < 2.0**51:
        return builtins.round(number, ndigits)
    if not product < 2.0**53:
        return number
    # The product may have been rounded to a tie, so this uses the float's exact value.
    mantissa, exponent = math.frexp(abs(number))
    multiplier, divisor = 10 ** max(ndigits, 0), 10 ** max(-ndigits, 0)
    numerator = int(mantissa * 2.0**53) * multiplier << max(exponent, 0)
    denominator = divisor << 53 + max(-exponent, 0)
    count, remainder = divmod(numerator, denominator)
    if 2 * remainder + count % 2 > denominator:
        count += 1
    return math.copysign(count * divisor / multiplier, number)


def _pad_text(text: str, fill: str, alignment: str, width: int) -> str:
    count = width - len(text)
    left_count = 0 if alignment == "<" else count if alignment == ">" else count // 2
    return fill * left_count + text + fill * (count - left_count)


def _format_float(value: float, grouping: str, precision: str, kind: str) -> str:
    """`value` is finite and not negative."""
    if kind:
        digit_count = int(precision or 6)
        value = round(value * 100 if kind == "%" else value, digit_count)
        text = "%.*f" % (digit_count, value) + kind.strip("fF")
    elif precision:
        digit_count = max(int(precision), 1)
        value = round(value, digit_count - 1 - int(("%.15e" % value).split("e")[1]))
        text = "%.*g" % (digit_count, value)
        if len(text) == digit_count and text.isdigit():
            mantissa, exponent = ("%.*e" % (digit_count - 1, value)).split("e")
            text = (mantissa.rstrip("0").rstrip(".") or "0") + "e" + exponent
        text += ".0" if text.isdigit() else ""
    else:
        text = repr(value)
    if grouping:
        rest = text.lstrip("0123456789")
        text = _native_format("{:" + grouping + "}", int(text[: len(text) - len(rest)])) + rest
    return text


def _format_value(value: object, spec: str) -> str:
    groups = _call_page("parseSpec", spec)
    if groups:
        _, fill, alignment, sign, zero, width, grouping, precision, kind = groups
        fill, width = fill or zero or " ", int(width or 0)
        if type(value) is str and kind in "s" and not (sign or grouping):
            text = value[: int(precision)] if precision else value
            return _pad_text(text, fill, alignment or "<", width)
        is_float = type(value) is float or (type(value) is int and kind)
        if is_float and kind != "s" and math.isfinite(value):
            sign = "-" if math.copysign(1, value) < 0 else sign.strip("-")
            text = _format_float(abs(float(value)), grouping, precision, kind)
            if zero and not alignment:
                return sign + _pad_text(text, "0", ">", width - len(sign))
            return _pad_text(sign + text, fill, alignment or ">", width)
    return _native_format("{:" + spec + "}", value)


def _format_fields(template: str, values: tuple, keywords: dict, indices: list) -> str:
    """`indices` holds the index of the next automatic field's value, or -1 after a numbered one."""
    fields, suffix = _call_page("parseTemplate", template)
    parts = []
    for prefix, name, conversion, spec in fields:
        if "." in name or "[" in name:
            raise NotImplementedError("field '" + name + "' has an attribute or an index")
        if name and not name.isdigit():
            value = keywords[name]
        elif indices[0] > 0 if name else indices[0] < 0:
            raise ValueError("cannot switch between automatic and manual field numbering")
        else:
            value = values[int(name) if name else indices[0]]
            indices[0] = -1 if name else indices[0] + 1
        if conversion or not spec:
            value = repr(value) if conversion == "!r" else str(value)
        if "{" in spec:
            spec = _format_fields(spec, values, keywords, indices)
        parts += _native_format(prefix), _format_value(value, spec) if spec else value
    return "".join(parts) + _native_format(suffix)


def _format(*values: object, **keywords: object) -> str:
    """The first value is the template. An f-string is compiled into this method's call."""
    if ":" not in values[0]:
        return _native_format(*values, **keywords)
    return _format_fields(values[0], values[1:], keywords, [0])


def prepare_percent_values(fields: "list[list[int]]", values: object) -> object:
    """Each field has the signed width of a `%s` or 0, and the precision of a `%f` or -1."""
    items = values if type(values) is tuple else (values,)
    if len(items) != len(fields) or isinstance(values, (dict, tuple)) and items is not values:
        return values
    results = []
    for (width, precision), value in zip(fields, items):
        if width:
            value = _pad_text(str(value), " ", "<" if width < 0 else ">", abs(width))
        results.append(
            round(value, precision) if precision >= 0 and type(value) is float else value
        )
    return tuple(results)


def _center(text: str, width: int, fill: str = " ") -> str:
    count = max(width - len(text), 0)
    left_count = count // 2 + (count & width & 1)
    return fill * left_count + text + fill * (count - left_count)


def _make_unicode_method(name: str) -> "Callable":
    native_method = getattr(str, name)

    def call_method(text: str) -> object:
        if len(text) == len(str.encode(text)):
            return native_method(text)
        return _call_page(name, text)

    return call_method


def replace_format_method() -> None:
    """Only on demand, because it is slower and lowers the recursion limit of `__str__()`."""
    _str_methods["format"] = _format


# The garbage collector does not follow the pointer from `str`, so this global must remain.
_str_methods = make_hash_table(str.__dict__.items())
_str_methods["center"] = _center
for _name in ("upper", "lower", "isalpha", "isupper", "islower"):
    _str_methods[_name] = _make_unicode_method(_name)
# In an mp_obj_type_t, byte 19 has the number of the slot of methods, and slot 1 is at byte 20.
_slot_number = uctypes.bytes_at(id(str) + 19, 1)[0]
struct.pack_into("I", uctypes.bytearray_at(id(str) + 16 + 4 * _slot_number, 4), 0, id(_str_methods))
