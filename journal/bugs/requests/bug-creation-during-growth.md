# One idempotency key made two arenas while partitions were added

**Found by.** A review (bug-repeated-creation.md), and then reproduced on real processes.

**How it showed.** A gateway with 100 creations in progress was paused for the start of a further sequencer, and the creations were
repeated on another gateway. Two runs of three additions had 46 and 44 keys with two arenas. With the fix, both had none.

**Cause.** The two gateways' maps made the key select different partitions. The search of one ended before the creation of the other
was committed. Imports had the same race for their whole duration, because the search did not show an unfinished one.

**Fix.** A search and its creation carry the number of partitions in the gateway's map. A leader refuses a creation whose number is
below that of its own map or of a search in the last minute, and defers a search while such a creation is uncommitted.
A search shows unfinished imports, and an import continues one in its partition.

**Incomplete.** That memory of searches did not survive a failover: see bug-creation-during-growth-and-failover.md.

**Test.** `Members.CreationFromAMapWithFewerPartitionsIsRefused`,
`Members.SearchFromAMapWithMorePartitionsDoesNotMissAnUncommittedCreation`,
`Admission.CreationHasThePartitionCountWithWhichItsSearchBegan`,
`ConcurrentImport.ContinuesAnUnfinishedImportWhicheverPartitionItsKeySelectsNow`.

**Cost:** An import or a creation with a key gets 503 if partitions are added during its search. One more field between nodes.
