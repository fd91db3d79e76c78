# A slow program read an old view as live

- **Found by** an independent test of the clients.
- **Symptom.** After 1 s of computation in the code panel, `waitForTick()` gave a view that was 1 s old, with the status `live`.
  After `enableSensors()` with other angles, half of the readings had the previous angles' ranges.
- **Cause.** The page posts a copy of the view to the worker, where it waits during the computation. The copy had neither an
  age nor the options of its reading.
- **Fix.** A copy states when it was made, when the client core would call it stale, and its sensor options. The worker asks
  once for a replacement of a copy that waited longer than a tick, and holds back the results of calls until then.
- **Regressions,** found by a test of the fix: no event ended such a stale period, and a program whose sandbox loaded slowly
  started stale. It now starts with the first view after the loading.
- **Tests.** Three in tests/e2e/web_programs.test.js, on long computations and previous sensor options.
- **Cost.** One further copy of the view after each computation that outlasts two ticks.
