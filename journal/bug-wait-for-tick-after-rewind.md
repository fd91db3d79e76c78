# A wait for ticks blocked after a forced recovery

**Found by.** A second independent test of the clients.

**How it showed.** `waitForTick(3)` was still pending after 725 live ticks, so every controller froze.

**Cause.** Both SDKs waited for an absolute tick, and a new generation goes back in ticks.

**Fix.** A snapshot that rewinds the view moves each target with it, and counts as one tick.

**Test.** `tests/e2e/client_lifecycle.test.js`: "a wait for ticks counts those after a rewind".

**Cost.** None.
