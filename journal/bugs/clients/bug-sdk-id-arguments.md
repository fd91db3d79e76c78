# A value that is no id named another object

**Found by.** An independent test of the clients, for `removeBody(undefined)`; the rest by reading every id argument.

**How it showed.** In TypeScript and the code panel, a missing id became 0, which is the sender's rover. In both SDKs `true`
was id 1, and queries truncated fractions. `getBody(null)` returned the rover. Python's `delete_experiment(arena_id, None)`
sent the request that deletes the arena.

**Cause.** The command parser had a default for every id, and WebAssembly and ctypes convert silently. The deletion shared
a path helper whose experiment is optional.

**Fix.** The parser requires the ids of removals, joints and motors. Booleans are not converted in id fields. Queries find no
body for such values. An explicit 0, and an optional `bodyId` that is `undefined`, still mean the rover, as documented.

**Test.** "a value that is no id names no object" in tests/e2e/sdk.test.js and sdk/python/tests/test_sdk.py;
`test_missing_experiment_id_does_not_delete_the_arena`.

**Cost.** `createJoint()` needs both bodies, as its type always said.

**Not changed.** A later test showed that `applyForce({ bodyId: ball.id })` after a failed spawn pushes the rover in untyped code.
Refusing `undefined` would break typed programs that forward an optional id. Giving such an outcome an `id` would break those that
test for one. The manual states the rule.
