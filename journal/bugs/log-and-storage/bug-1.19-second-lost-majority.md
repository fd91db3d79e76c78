# A wiped majority was not detected after an earlier forced recovery

**Found by** the forced variant of `tests/independent`, once a forced recovery waited for 1 s.

**Symptom.** An ordinary election chose the lagging survivor in the same generation. Acknowledged commands were lost,
and arenas were suspended.

**Cause.** A wiped member that sees a higher generation writes a tombstone first, and answers without a member
meanwhile. That answer has no disk id, so it looked like a member that had merely missed every entry.

**Fix.** A voter that answers without a log counts as lost if the crash vector knows a disk of it.

**Wrong guesses.** Four versions of the test passed on the old code, the last because it wiped the same two nodes twice:
the crash vector remembers a replaced disk for good, so one of them must be the earlier survivor.

One of six later runs of the variant failed in the harness. It removed the new generation's first snapshot as a stale
repeat, because its tick had survived. A snapshot that frames continue is now kept and checked.

**Tests.** `LostMajority.IsDetectedAfterAnEarlierForcedRecovery`.

**Cost.** None.
