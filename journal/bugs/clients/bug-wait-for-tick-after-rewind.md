# A wait for ticks blocked after a forced recovery

**Found by.** A second independent test of the clients.

**How it showed.** `waitForTick(3)` was still pending after 725 live ticks, so every controller froze.

**Cause.** Both SDKs waited for an absolute tick, and a new generation goes back in ticks.

**Fix.** A snapshot that rewinds the view moves each target with it, and counts as one tick.

**Test.** `tests/e2e/client_lifecycle.test.js`: "a wait for ticks counts those after a rewind".

**Cost.** None.

## Its test hung once on a loaded machine

The test's router sent the later ticks after any HTTP request. A client whose first WebSocket fails joins again, and that request
released the ticks before the program waited for them. Only the program's GET does so now, and the test also runs with such a
join forced. That case hangs with the earlier rule; that it was the hang on the loaded machine is an inference.
