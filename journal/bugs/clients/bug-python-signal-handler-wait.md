# A wait in a Python signal handler blocks the client

**Found by** a developer's review of the lock in bug-python-query-mixes-ticks.md.

**How it showed.** A handler that interrupted a query called `drive(0, 0).result(2)`, which timed out. Without a timeout it would hang.
In a loop of only `measure_range()`, 79-81% of signals arrived under the lock before that fix, and 91-94% after it.

**Cause.** The interrupted call holds the lock that the connection's thread needs. Only `close()` releases it while it waits.

**First fix.** The waits raised an error that named the cause. Releasing the lock in every wait was rejected, because an interrupted
`submit_command()` would lose its outcome, and an interrupted query would mix ticks.

**Fix.** `result()`, `exception()` and the waits for ticks now release that lock. An interrupted query is repeated, as it already was after `close()`, and an
outcome that precedes its future is kept until `submit_command()` continues.

**Test.** `SignalHandlerTest` in sdk/python/tests/test_sdk.py. Its two tests of the first fix's errors now require the results, and the timeouts.

**Cost.** Such a wait polls every millisecond. `concurrent.futures.wait()` does not pass through the SDK, and still blocks.
