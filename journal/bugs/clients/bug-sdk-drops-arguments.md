# JavaScript commands dropped arguments

- **Found by** an independent test of the clients.
- **Symptom.** `resetWorld({ tick })` ran at once. The Python forms `drive(2, 2)` and `returnRover(id)` were `applied` as a drive of
  zero and a return of the own rover.
- **Cause.** Five commands had no parameter for the documented option `tick`, and spreading a number gives no fields.
- **Fix.** The five take `tick`, also in Python, where it raised `TypeError`. A command whose main argument is an object of options
  refuses any other value.
- **Remainder.** An independent review showed that `resetWorld(tick)` and the others with an optional `{ tick }` still ran at once,
  and that `{ tick: null }` threw. Both are now refused. A falsy value means no options. `ids.map(arena.removeBody)` passes an index
  in that position, and is recognized by its third argument.
- **Test.** "commands without other options can be scheduled too", "a value in place of a command's options is refused" and "a tick in
  place of optional options, ..." in tests/e2e/sdk.test.js, and the first one's twin in test_sdk.py.
- **Cost:** `drive(0, 0)` in JavaScript, which braked by accident, is refused. So is
  `Array.from(ids, arena.removeBody)` from its second id on.
