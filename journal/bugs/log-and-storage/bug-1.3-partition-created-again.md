# A partition was created again, empty

**Found by** independent tests of the log, the operator's tools and retention.

**Symptom.** Erased former members, three wiped members, or a forced controller that had never known a partition started
it empty. `wait` succeeded, and intact members that returned deleted their data.

**Cause.** Every cluster map told the initial members to create every partition, and the controller numbered new
partitions by its own count.

**Fix.** Only a pending partition is created, and it serves nothing until the controller has committed that it is
established. Each attempt has a log id. Sequencers store the highest established id and report their logs, from which a
forced controller relearns its partitions. Empty controller hosts begin no history while they reach a sequencer with
data.

**Rejected.** A wall-clock generation for each new log would have ordered histories, but a higher generation makes
members discard their logs, so a wrong clock would destroy data. A log id in the first entry cannot be compared until
that entry commits.

**First attempt.** A reported payload also counted as proof that a partition was established. In a browser test, a client that
outlived a wipe reached a pending partition, which voided all the others (`PartitionTracker` test).

**Limit.** If every sequencer that knew a partition is down during a forced recovery of the controller, and new
sequencers are then added, its id is used again. The old members keep their data, out of service.
`ClusterHistory.PartitionsOfStoppedMembersOutlastAForcedControllerThatAddsSequencers` shows it, and is expected to fail.
Skipping ids after a forced recovery was not built: the ids in the cluster map have no gaps.

**Tests.** `ClusterHistory.PartitionThatLostEveryDiskPausesUntilItIsForced`,
`ErasedFormerMembersDoNotCreateAPartitionAgain`, `ForcedControllerLearnsThePartitionsThatItNeverKnew` and
`WipedControllerHostsStartNoHistoryBesideOtherSequencers`; `tests/model/creation.pml`; the schedule `former_members`.

**Cost.** Version 2 of the controller's records, and one more commit before a new partition is used. A partition without
any disk needs a forced recovery.
