# `close()` did not close a program's arena

- **Found by** an independent test of the clients.
- **Symptom.** In the code panel, commands after `arena.close()` were applied, and a pending `waitForTick()` never settled.
- **Cause.** `close()` only removed the listeners.
- **Fix.** As in the SDK, it sets the status, emits `close`, rejects waits and refuses commands. Every `joinArena()` of a program
  returns the same object, so they are counted: the last `close()` takes effect, and a later join opens it again.
- **Test.** The two tests of "close() in a program" in tests/e2e/web_programs.test.js.
- **Cost:** none.
