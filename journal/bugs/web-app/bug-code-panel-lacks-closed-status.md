# The code panel lacked the status event `closed` and the SDK's error class

- **Found by** an independent test of the clients.
- **Symptom.** `close()` called no `status` listener. An imported `TickarenaError` or `SHAPES` was a `ReferenceError` when used.
- **Cause.** The panel has its own `close()`, and provides imports as globals of the worker, which lacked these names.
- **Fix.** `close()` emits `closed` before `close`, as the SDK does. `TickarenaError`, `SHAPES`, `BODY_KINDS` and `JOINT_KINDS` are
  defined, and a failure of `fetchDetails()` is a `TickarenaError` with its code.
- **Not changed.** Imports with `as`, and names such as `Api` and `loadReplay`, are still a `ReferenceError` when used. No document
  promises them in the panel. "a program imports a name under an alias" is expected to fail.
- **Tests.** "a program gets the status closed, and the SDK's constants and error class" and "a failed request of a program has its error
  code and line number", which failed before the fix.
- **Cost.** None.
