# After a failed seek, a TypeScript replay named the wrong tick

- **Found by** a search for the mistake of bug-python-interrupted-seek.md in the other SDK.
- **Symptom.** After `seek()` threw `corrupt_data`, `tick` was 0 while `time` and the queries showed the differing tick.
- **Cause.** `tick` was assigned only if the move succeeded.
- **Fix.** As in Python, `seek()` moves the view once toward its previous tick, and stores the tick that this move returns.
- **Test.** "a replay names the first tick whose logged hash differs", whose last assertion failed before the fix.
- **Cost.** None.
