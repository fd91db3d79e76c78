# A loop of Python queries starved the view

- **Found by** an independent review of the fix in bug-python-query-mixes-ticks.md, whose regression it is.
- **Symptom.** In a loop of only `measure_range()` along 2,000 static tiles, the view lagged by 129 ticks and was `stale` in 103 of
  162 samples. It now lags by at most 2 ticks, and was `stale` in 0 of 325.
- **Cause.** The query held the connection's lock for nearly the whole call. An `RLock` is unfair, so the caller took it again before
  the connection's thread had woken up.
- **Fix.** That thread sets a flag while it waits for the lock, and a query or a read of `status` does not start while the flag is set.
- **Rejected.** Repeating a query whose tick changed, without the lock: a loop of single queries could still starve the thread. A second
  lock as a queue: a signal handler could interrupt its holder, and `close()` would then block.
- **Test.** `test_query_yields_to_the_waiting_connection_thread` in sdk/python/tests/test_sdk.py.
- **Cost:** a query that meets a waiting frame starts at least 0.1 ms later.
