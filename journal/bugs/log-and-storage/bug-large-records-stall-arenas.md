# Opening archived arenas, or one import, stalled other classes

**Found.** By independent fault tests. Opening 60 archived arenas with 4 MiB of programs each gave running classes a tick gap of 2.7 s. An import with
one tick of 8 MiB delayed their commands by 200 ms, and sometimes deposed their leader.

**Cause.** A record entered the log whole and at once, ahead of the ticks of all partitions that share the WAL.

**Fix.** Large records are split and paced; [large-records.md](../../large-records.md) has the options, figures and cost. Until `finalize-upgrade` they are only paced.

**Test.** `LargeRecords`, `Programs.RecordsAreArchivedAndLoadedAtABoundedRate` and `PartitionStateTest.RecordInPartsOutlastsASnapshotButNotItsLeadership`.
Some seeds of the simulation split records at 1 KiB.
