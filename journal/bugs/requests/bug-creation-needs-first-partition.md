# After a restore, every creation with a key needed partition 1

**Found by.** An independent review. It was a regression of the second fix in bug-repeated-creation.md.

**How it showed.** After one `restore --arena`, two of six sequencers died. With a key, 0 of 40 creations succeeded, against 18
without the restore. The web app always sends a key.

**Cause.** Any restored key set `initial_partition_count` to 0, which puts partition 1 into every search.

**Fix.** A restore lowers the count only as far as the search for its key needs to reach the arena's partition. That is never
below the count of the backup's cluster, so a restore within one cluster changes nothing.

**Rejected.** Skipping partitions without a leader again. Only its original partition knows a key, so while that one is down,
either a new key and a repeated one both get 503, or the repeated one makes a second arena.

**Test.** `Admission.RestoreOfAClientKeyWaitsUntilCreationsSearchItsPartition`, `ControllerTest.RestoreOnlyLowersTheInitialPartitionCount`.

**Cost.** In a cluster that grew from m to n partitions, a creation with a key still needs about 1 + ln(n/m) leaders on average.
This is a known issue, with the expected failure `Admission.CreationWithAKeyNeedsOnlyTheLeaderOfItsOwnPartitionInAGrownCluster`.
A fix has to copy the earlier keys to each new partition. It was not attempted.
