# A declined step got status 200

**Found by** an independent test of the clients.

**How it showed.** Of 200 `step` actions that were sent in pairs, 108 got 200, but the world made 101 steps.

**Cause.** The gateway learns an action's result from a replay, whose slices may end within a tick. Each slice had a new
`CommandExecutor`, which did not know of the tick's earlier step. States and hashes were right.

**Fix.** The executor starts with the flag of the open tick. It has no other state that spans commands.

**Test.** `WorldProperty.SecondStepIsDeclinedInATickThatRunsInParts` failed before.

**Cost:** none.
