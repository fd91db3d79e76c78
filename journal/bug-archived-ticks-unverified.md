# Saves omitted the last ticks of an arena that an earlier release had restored and archived

**Found by.** An independent test of the operator's tools.

**Symptom.** 0.1.0 or 0.2.0 restored a backup of a running arena and archived it. After the upgrade, a default
save, fork or export succeeded without the last acknowledged commands.

**Cause.** Only a new leader and the end of a restore woke an arena with unverified ticks, and neither sees
archived records. The gateway assumed that all ticks of a hibernated arena are verified.

**Fix.** The inspection that precedes every API request for an arena wakes it if it has unverified ticks,
unless it is suspended, is being deleted or needs a lost blob. The gateway waits for a hibernated arena's
committed tick, so an arena that cannot wake answers `unavailable`. Waking on every load was rejected without
being built: retention loads arenas in bulk. Hibernation waits for verification, forks start without ticks and
imports are suspended, so a restore is the only source of such a record.

**Test.** `UnverifiedArchival.*`, `CurrentTick.IncludesUnverifiedTicksUnlessTheArenaIsSuspended`.

**Cost.** A read makes such an arena tick once for as long as an arena whose class has left.
