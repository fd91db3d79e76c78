# A damaged partition file was reported as repaired

**Found by** an independent test of the log.

**Symptom.** A sequencer restarted with a flipped bit in a partition file and became ready. After one further disk loss,
with the third member lagging, acknowledged commands were gone.

**Cause.** The start rebuilt the log from WAL segments that were released but not yet overwritten. The replay then took the
complete record that followed the lost snapshot as the start of the log, and released those segments again. A second path
had the same effect: batches in the remainder of the segment that is being refilled were read, and then overwritten.

**Fix.** A complete record frees earlier ones only if the snapshot that it continues was loaded; otherwise the member takes a
new snapshot. A log that depends on the remainder of a recycled segment is written again in the first batch. A member is
healthy only after its first record is durable.

**Tests.** `DiskRepair.LogThatWasRebuiltFromReleasedSegmentsStaysOnDisk` and
`DiskRepair.IdleLogThatWasReadFromARecycledSegmentStaysOnDisk`. Both failed before the fix.

**Cost.** One snapshot or one copy of the log, only after damage.
