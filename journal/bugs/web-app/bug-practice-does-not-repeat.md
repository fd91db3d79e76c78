# Practice did not repeat itself

**Found by** an independent browser test: three runs of one program ended at x = -12.82, -12.50 and -12.39.

**Cause.** The practice scene ran in real time from its reset, also while the program loaded and computed, and while its commands crossed from the worker to the page.

**Fix.** During a run, a due step waits until the worker has loaded the program and has returned a barrier that follows all other messages. The worker handles it after the
program's reaction to those, so each command gets the tick that it gets offline. Starting the clock after the load would have fixed only the first tick.

**Cost.** A round trip to the worker for each step. A program that computes for long runs in slow motion, and one that never waits stops the scene until **Stop**.
Timers of the wall clock, such as `setTimeout()`, still let steps pass.

**Later finds.** An independent test found two more faults. A loop of `await arena.enableSensors()` stopped the scene, because each result outdated the barrier: after 16 results
in the tick of their call, further ones now follow the next step (not `waitForTick()`, which skips ticks after a delay, so 3 of 10 runs differed).
And `arena.stepCount` continued through the reset: a program's views now omit the steps before its run.

`waitForInputDeadline()` still used that `waitForTick()`, and took 2 to 11 ticks. A simulation's waits now count tick events, as those of a program's worker do, and read no clock.

**Tests.** "a wait for step()" in `simulation.test.js`. In `web_languages.test.js`: "in practice ends where it does offline", for JavaScript and Python, "the input deadline in practice", "a loop of calls that need no step" and "each run in practice starts at the step count".
