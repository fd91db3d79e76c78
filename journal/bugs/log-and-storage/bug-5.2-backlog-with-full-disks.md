# A leader queued openings and trims without bound while disks were full

- **Found by** an independent test of retention and full disks.
- **Symptom.** When space returned, one entry with the whole queue filled the disk again.
- **Cause.** Each repeated opening and each sweep added a record, and one entry took all of them.
- **Fix.** Openings of closed connections are dropped, at most one trim waits, and an entry takes about 256 KiB of
  control records.
- **Test.** `FullDisk.OpeningsOfClosedConnectionsAreNotLoggedAfterThePause`, `FullDisk.TrimThatStaysDueIsNotQueuedByEverySweep`.
- **Cost.** A surge of openings or loads above 256 KiB spreads over several ticks.
