# Python dropped the last commands of a signal handler or a forked process

**Found by.** An independent test of the fixes to the clients.

**How it showed.** `close()` in a SIGINT handler hung for 10 s if the signal landed in a query, and the handler's
commands were lost. A `multiprocessing.Process` that returned without `close()` lost its last commands.

**Cause.** `close()` joined the connection's thread, which needed the lock of the interrupted query. A forked child of
`multiprocessing` runs no `atexit` function.

**Fix.** `close()` waits on a condition of that lock, which releases it. The interrupted call tolerates this when the
handler returns: a query whose output was replaced is repeated. A child process has a thread that closes its connections
once every other non-daemon thread has ended.

**Limits.** `Process.terminate()`, and so the end of `with Pool()`, kills a child without running any code.

**Test.** `tests/e2e/client_lifecycle.test.js`: "the end of a forked process ..." and "close() delivers a command from a
signal handler ...".

**Cost.** One thread for each child process that joins.
