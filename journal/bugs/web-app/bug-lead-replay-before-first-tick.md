# A replay from before the retained history got 400

**Found by.** A reading of the code, listed as a lead and then reproduced in Chromium.

**How it showed.** "Load 5 earlier minutes" and `fromTick` failed if the history was trimmed or imported and
began later.

**Cause.** The SDKs and the page assumed that a history begins at tick 1.

**Fix.** Both SDKs start no earlier than the arena's `first_tick`, and the page hides the button there. The
HTTP API still refuses such a `from_tick`, and names the first tick.

**Test.** `tests/e2e/web_recording.test.js`, "a replay from before". It fails on 0.2.0.

**Cost.** None.
