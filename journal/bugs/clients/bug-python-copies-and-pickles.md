# Python: an error hung a process pool, and a copied Simulation crashed

An independent fault test found both. `TickarenaError` could not be unpickled, because its `args` do not match its constructor, which ends the result thread
of `multiprocessing.Pool`. `copy.deepcopy()` copied a native handle, which the original later destroyed.

The error now has `__reduce__`. Copying or pickling an arena, simulation, replay or their handle raises TypeError.

Tests: `test_error_survives_pickling` and `test_copy_is_refused`.
