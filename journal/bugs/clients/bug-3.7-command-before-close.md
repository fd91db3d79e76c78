# Both SDKs dropped a command that was followed by `close()`

**Found by.** A replay of other projects' bug reports.

**How it showed.** A program whose last command was not awaited ended without an error, and the command never arrived.

**Cause.** A command left in a later microtask or on the connection's thread, and `close()` discarded the queue and the
sockets first.

**Fix.** `close()` closes the client for the application, but keeps the connection until every earlier command is saved
or refused, for at most 5 s. TypeScript also writes a command within the call. Python's `close()` waits for that, and so
does the interpreter's exit.

**Test.** `tests/e2e/client_lifecycle.test.js`: "close() delivers ..." and "the end of a program delivers its last
command".

**Cost.** Python's `close()` blocks for a round trip if a command is unacknowledged, and for 5 s in an outage. A Node.js
process lives as long.
