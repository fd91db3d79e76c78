# JavaScript commands dropped arguments

- **Found by** an independent test of the clients.
- **Symptom.** `resetWorld({ tick })` ran at once. The Python forms `drive(2, 2)` and `returnRover(id)` were `applied` as a drive of
  zero and a return of the own rover.
- **Cause.** Five commands had no parameter for the documented option `tick`, and spreading a number gives no fields.
- **Fix.** The five take `tick`, also in Python, where it raised `TypeError`. A command whose main argument is an object of options
  refuses any other value.
- **Not changed.** `removeBody(id, 5)` and the other optional `{ tick }` arguments still ignore a number, because
  `ids.map(arena.removeBody)` passes an index there.
- **Test.** "commands without other options can be scheduled too" and "a value in place of a command's options is refused" in
  tests/e2e/sdk.test.js, and the former's twin in test_sdk.py.
- **Cost:** `drive(0, 0)` in JavaScript, which braked by accident, is refused.
