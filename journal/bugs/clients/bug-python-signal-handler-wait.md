# A wait in a Python signal handler blocks the client

**Found by** a developer's review of the lock in bug-python-query-mixes-ticks.md.

**How it showed.** A handler that interrupted a query called `drive(0, 0).result(2)`, which timed out. Without a timeout it would hang.
In a loop of only `measure_range()`, 79-81% of signals arrived under the lock before that fix, and 91-94% after it.

**Cause.** The interrupted call holds the lock that the connection's thread needs. Only `close()` releases it while it waits.

**Fix.** If the calling thread holds that lock, `result()`, `exception()` and `wait_for_tick()` raise an error that names the cause. With a
timeout it is still a `TimeoutError`, and otherwise a `RuntimeError`. The command is sent once the handler ends or calls `close()`.

**Rejected.** Releasing the lock in every wait: an interrupted `submit_command()` would lose its outcome, and an interrupted query would
mix ticks.

**Test.** `SignalHandlerTest` in sdk/python/tests/test_sdk.py. It requires the error within the handler, and the outcome afterwards.
Its test of an outcome within the handler is still expected to fail.

**Cost.** Such a handler still gets an outcome only after `close()`. `concurrent.futures.wait()` bypasses the check, and blocks.
