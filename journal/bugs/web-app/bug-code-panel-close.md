# `close()` did not close a program's arena

- **Found by** an independent test of the clients.
- **Symptom.** In the code panel, commands after `arena.close()` were applied, and a pending `waitForTick()` never settled.
- **Cause.** `close()` only removed the listeners.
- **Fix.** As in the SDK, it sets the status, emits `close`, rejects waits and refuses commands. Every `joinArena()` of a program
  returns its own client. The clients share the view and the sensors, because the page has one connection.
- **Failed attempt.** At first all joins returned the global `arena`, with a count. An independent review showed that the first of two
  `close()` calls did nothing, and that a helper's `close()`, or a repeated one, closed another client.
- **Test.** The three tests of "close() in a program" and "a joined client's listener keeps its program running, ..." in
  tests/e2e/web_programs.test.js.
- **Cost:** none.
