# Command loops in several Python threads starved the connection

- **Found by** an independent test of the clients. It is a remainder of bug-python-query-starves-view.md.
- **Symptom.** With two or four threads that called `drive()` on one client without a pause, the view lagged by 236 to 315 ticks, and
  48 to 421 commands in 5 s were refused as `unavailable` (4 runs). It now lags by 23 to 34 ticks, against 17 to 25 with one thread,
  and none is refused as `unavailable`.
- **Cause.** Only queries let the waiting connection thread take the unfair lock first.
- **Fix.** Commands and changes of the sensors do so too. A wait for a tick is unchanged, because it blocks without the lock.
- **Test.** `test_command_yields_to_the_waiting_connection_thread` in sdk/python/tests/test_sdk.py, which failed before the fix.
- **Cost.** A burst of 20 commands took 0.5 to 6.2 ms instead of 0.4 to 0.9 ms (5 runs each, on loaded cores).
