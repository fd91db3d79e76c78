# Practice did not repeat itself

**Found by** an independent browser test: three runs of one program ended at x = -12.82, -12.50 and -12.39.

**Cause.** The practice scene ran in real time from its reset, also while the program loaded and computed, and while its commands crossed from the worker to the page.

**Fix.** During a run, a due step waits until the worker has loaded the program and has returned a barrier that follows all other messages. The worker handles it after the
program's reaction to those, so each command gets the tick that it gets offline. Starting the clock after the load would have fixed only the first tick.

**Cost.** A round trip to the worker for each step. A program that computes for long runs in slow motion, and one that never waits stops the scene until **Stop**.
Timers of the wall clock, such as `setTimeout()`, still let steps pass.

**Test.** "in practice ends where it does offline" in `web_languages.test.js`, for JavaScript and Python.
