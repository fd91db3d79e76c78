# The code panel lost the error of a function that was not awaited

- **Found by** an independent test of the clients.
- **Symptom.** With `main();` instead of `await main();`, a typo gave only "Finished." in 16 of 35 runs, and the rover did not brake.
  It now does in 0 of 35.
- **Cause.** A queued view made the worker report the program's end before the task that reports an unhandled rejection. Only rejected
  calls of the page delayed that end.
- **Fix.** Every end is reported by a timer, 50 ms later.
- **Test.** "the error of a function that a program did not await is reported" in tests/e2e/web_programs.test.js.
- **Cost:** "Finished." appears 50 ms later.
