# Saves omitted the last ticks of an arena that an earlier release had restored and archived

**Found by.** An independent test of the operator's tools.

**Symptom.** 0.1.0 or 0.2.0 restored a backup of a running arena and archived it. After the upgrade, a default
save, fork or export succeeded without the last acknowledged commands.

**Cause.** Only a new leader and the end of a restore woke an arena with unverified ticks, and neither sees
archived records. The gateway assumed that all ticks of a hibernated arena are verified.

**Fix.** The gateway waits for a hibernated arena's committed tick, and then answers `unavailable` with the advice to open
the arena. Hibernation waits for verification, forks start without ticks and imports are suspended, so a restore is the only
source of such a record. A review showed that `arena export` still succeeded, since it reads `/history`; it now fails too.

**Undone.** d18765e7 also woke such an arena when it was inspected. That worked, but broke the promise that inspection and export
wake no arena.

**Test.** `CurrentTick.IncludesUnverifiedTicksUnlessTheArenaIsSuspended` and `HibernatedExportTest`, which failed before.

**Cost.** Such an arena must be opened once before it is saved, forked or exported up to its end. Until then, reads of its state take 5 s.
