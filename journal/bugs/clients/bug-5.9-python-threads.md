# Python: no reconnection, a deadlock, and a view that lagged with TLS

**Found by.** An independent test of the clients, and a replay of other projects' bug reports.

**How it showed.** A controller thread could not connect once the main thread had returned. `result()` in a done
callback hung the program. With TLS and computing threads the view fell seconds behind.

**Cause.** asyncio resolves names in a thread pool, which takes no work after the main thread has returned. Callbacks
ran on the connection's thread, under its lock. Python's TLS releases the interpreter lock for each record, and regains
it only after a switch interval.

**Fix.** Blocking work runs on daemon threads, and callbacks on a thread of their own. WebSockets use the project's
`TlsSession` in the native library, which keeps the lock and decrypts a whole read.

**Failed attempts and limits.** Three tests that watched the view behind HAProxy passed on the old code too, so the test
counts reads instead. With five computing threads and a switch interval of 10 ms, the new code did not keep its view
live either: each read still waits for the lock. At the default interval, with sensors and commands, five threads left
it live in 71% of samples with TLS and 79% without, at most 0.9 s behind; two threads in 100%. The status reports this, and every
command was applied. "the view stays live while five threads compute" is expected to fail.

**Test.** `tests/e2e/client_lifecycle.test.js`: "a callback can wait ..." and "a thread can connect by name ...";
`tests/e2e/join.test.js`: "Python reads a backlog of TLS records ...".

**Cost.** The wheel needs `libssl3`.
