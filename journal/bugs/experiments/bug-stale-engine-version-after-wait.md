# A save or export reported the engine version from before its wait

**Found by.** An independent test of the core.

**How it showed.** After an upgrade from 0.2.0, an action woke a hibernated arena, and a save and an export followed at once.
In 8 of 8 attempts, the save's response and the file's header had `engine_version` 2 for ticks of version 3. An import kept
that label.

**Cause.** After waiting for the verification, the gateway updated only the ticks of its description of the arena.

**Fix.** It also takes the engine version and its upgrades from the description that ended the wait. A file's header has the
version of its last tick. An import [corrects](bug-import-trusts-header-engine-version.md) a file that is already mislabelled.

**Test.** `UpgradeDuringWait.*` in `tests/unit/roles/gateway/repeated_save_test.cpp`.

**Cost.** None.
