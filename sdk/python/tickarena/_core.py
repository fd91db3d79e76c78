"""The C interface of the client core and the stepper: src/client/binding."""

import ctypes
import importlib.util
import weakref
from array import array
from ctypes import c_char_p, c_double, c_int, c_size_t, c_uint32, c_uint64, c_void_p
from typing import Any, NoReturn

from .types import TickarenaError

# The result type, and the types of the parameters that follow the handle.
_SIGNATURES: dict[str, tuple[Any, list[Any]]] = {
    "destroy": (None, []),
    "set_credentials": (None, [c_char_p] * 2),
    "get_output": (c_void_p, []),
    "on_socket_opened": (None, [c_int, c_double]),
    "on_socket_message": (None, [c_int, c_double, c_char_p, c_size_t]),
    "on_socket_closed": (None, [c_int, c_double]),
    "on_clock_suspended": (None, [c_double, c_double]),
    "request_input_deadline": (None, [c_double]),
    "poll": (c_double, [c_double]),
    "submit_command": (c_double, [c_double, c_char_p, c_double]),
    "take_event": (c_size_t, []),
    "peek_event": (c_size_t, []),
    "get_status": (c_size_t, [c_double]),
    "enable_sensors": (c_size_t, [c_double, c_char_p, c_size_t]),
    "disable_sensors": (None, []),
    "get_reading": (c_size_t, []),
    "get_properties": (c_size_t, []),
    "get_bodies": (c_size_t, []),
    "get_body": (c_size_t, [c_double]),
    "get_joints": (c_size_t, []),
    "get_match": (c_size_t, []),
    "get_scoreboard": (c_size_t, []),
    "get_clock": (c_size_t, []),
    "get_floor_colors": (c_size_t, []),
    "get_match_events": (c_size_t, []),
    "cast_ray": (c_size_t, [c_double] * 5),
    "get_engine_version_max": (c_uint32, []),
    "add_page": (c_size_t, [c_char_p, c_size_t]),
    "get_tick_range": (c_size_t, []),
    "advance_cursor": (c_double, [c_uint32, c_double]),
    "get_differing_tick": (c_double, []),
    "get_state_hash": (c_size_t, [c_uint32]),
    "get_simulated_time": (c_double, [c_uint32]),
    "get_body_name": (c_size_t, [c_uint32, c_double]),
    "get_scene_bodies": (c_size_t, [c_uint32]),
    "format_csv_header": (c_size_t, []),
    "format_csv_row": (c_size_t, [c_char_p, c_size_t] * 4),
    "measure_body": (c_size_t, [c_uint32, c_double]),
    "load_scene": (c_size_t, [c_int, c_double, c_int, c_char_p, c_size_t]),
    "reset_simulation": (None, []),
    "step_simulation": (None, [c_uint32]),
    "get_tick_event": (c_size_t, []),
    "receive_ciphertext": (c_size_t, [c_char_p, c_size_t]),
    "take_plaintext": (c_size_t, []),
    "encrypt_plaintext": (c_size_t, [c_char_p, c_size_t]),
}
# The types of the parameters of the functions that return a handle.
_CONSTRUCTORS: dict[str, list[Any]] = {
    "create_client": [c_char_p, c_int, c_char_p, c_uint64],
    "create_replay": [],
    "create_simulation": [],
    "create_tls_session": [c_char_p],
}


def _load_functions() -> dict[str, Any]:
    specification = importlib.util.find_spec("tickarena._library")
    if specification is None or specification.origin is None:
        raise ImportError("tickarena._library is missing; install the package with pip")
    # PyDLL keeps the GIL: the calls are shorter than a switch between threads.
    library = ctypes.PyDLL(specification.origin)
    functions = {name: library[f"tickarena_{name}"] for name in [*_SIGNATURES, *_CONSTRUCTORS]}
    for name, (result_type, parameter_types) in _SIGNATURES.items():
        functions[name].restype = result_type
        functions[name].argtypes = [c_void_p, *parameter_types]
    for name, parameter_types in _CONSTRUCTORS.items():
        functions[name].restype = c_void_p
        functions[name].argtypes = parameter_types
    return functions


_FUNCTIONS = _load_functions()


class Core:
    """One native client, replay, simulation or TLS session. Not thread-safe."""

    def __init__(self, constructor_name: str, *values: object) -> None:
        self._handle = _FUNCTIONS[constructor_name](*values)
        self._output_owner: object = None
        # At exit, the connection's thread may still be using the handle.
        weakref.finalize(self, _FUNCTIONS["destroy"], self._handle).atexit = False

    def __reduce__(self) -> NoReturn:
        """A copy would share the handle, and use it after this object has destroyed it."""
        raise TypeError("a native object of tickarena cannot be copied or pickled")

    def call(self, name: str, *values: object) -> Any:
        return _FUNCTIONS[name](self._handle, *values)

    def call_for_bytes(self, name: str, *values: object) -> bytes:
        self._output_owner = None
        size = _FUNCTIONS[name](self._handle, *values)
        return ctypes.string_at(_FUNCTIONS["get_output"](self._handle), size) if size else b""

    def run_query(self, name: str, *values: object) -> bytes:
        """As call_for_bytes(), for a function without side effects.

        Repeats the call if its output was replaced while a signal handler interrupted it.
        """
        while True:
            self._output_owner = owner = object()
            size = _FUNCTIONS[name](self._handle, *values)
            address = _FUNCTIONS["get_output"](self._handle)
            output = ctypes.string_at(address, size if self._output_owner is owner else 0)
            if self._output_owner is owner:
                return output

    def call_for_numbers(self, name: str, *values: object) -> "array[float]":
        return array("d", self.run_query(name, *values))

    def call_or_raise(self, name: str, *values: object) -> None:
        """Calls a function that outputs nothing, or an error code, a line feed and a message."""
        if error := self.call_for_bytes(name, *values):
            raise TickarenaError(*error.decode(errors="replace").split("\n", 1))
