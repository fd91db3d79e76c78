# Open: a merge interrupts the arenas that it does not touch

- **Found by** an independent test of the operator's tools.
- **Symptom.** During ten merges, about 400 of 3,400 commands in other arenas ended with `outcome_unknown`, and views went back
  by up to 26 ticks. No command was lost or repeated.
- **Cause.** A restore reuses tick numbers, so it begins a log generation. Generations belong to partitions, and a client cannot
  tell that its own arena has continued.
- **Failed attempt.** A partition that had arenas kept its generation. A merged arena then came back in the generation that its
  clients had, which is [the earlier, worse bug](../clients/bug-3.4-open-client-after-restore.md).
- **Fix.** None. It needs a generation per arena on the links to simulators and routers. Beginning one only in the
  partitions that receive arenas would still interrupt their other arenas.
- **Test.** `MergeBesideRunningArenaTest`, expected to fail.
- **Cost.** None.
