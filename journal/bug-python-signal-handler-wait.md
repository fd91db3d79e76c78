# A wait in a Python signal handler blocks the client

**Found by** a developer's review of the lock in bug-python-query-mixes-ticks.md.

**How it showed.** A handler that interrupted a query called `drive(0, 0).result(2)`, which timed out. Without a timeout it would hang.
In a loop of only `measure_range()`, 79-81% of signals arrived under the lock before that fix, and 91-94% after it.

**Cause.** The interrupted call holds the lock that the connection's thread needs. Only `close()` releases it while it waits.

**Open.** No fix was built. Releasing the lock in every wait is not enough: an interrupted `submit_command()` would lose its outcome,
and an interrupted query would mix ticks.

**Test.** `SignalHandlerTest` in sdk/python/tests/test_sdk.py is expected to fail.

**Cost:** none.
