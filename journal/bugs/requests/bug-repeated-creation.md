# A repeated creation made a second arena, or got 429

**Found by.** An independent test of the clients.

**How it showed.** With the same `idempotency_key`, 10 of 40 repetitions made a second arena after a sequencer was added, and
all 40 after a restore. The repetition of the request that made a teacher's 200th arena got 429.

**Cause.** A gateway asked only the partition that the key selects now. A restore replaced the key. The quota was checked
before the key.

**Fix.** The gateway first searches each partition that the key selected as the cluster grew. A restored arena's key ends with
its original one. At the quota, a creation, fork or import is refused only once that search has found nothing.

**Failed attempts and limits.** The first version needed every searched partition, and a review showed that an outage of
partition 1 then refused all 54 creations with a key. Partitions without a leader are now skipped, so a repetition during
such an outage can still make a second arena if partitions were added in between.
An arena that an earlier release restored is not found. A fork is not found if a restore changed the id of its source,
which is part of its key. A created arena was thought to be missed after a change of its own id too, but a test found it,
because it stays in its partition. By reading, it is missed only if that partition is above 128 and the cluster lacks it.

**Test.** `tests/regression/test_repeated_creation.py`, `Admission.RepeatedCreationFindsItsArenaAfterAPartitionWasAdded`,
`Admission.CreationWithAKeyNeedsOnlyTheLeaderOfItsOwnPartition`.

**Cost.** A creation with a key lists its owner's arenas in about ln(n) of n partitions. At the quota,
an invalid request gets 400 instead of 429.

## A partition without a leader, and a source with a new id

**Fix.** No partition that may have the arena is skipped, so the answer is 503. Partition 1 was in every search only because
the gateway assumed that the cluster had grown from one partition. The controller now stores how many it began with, or had
at its upgrade. A restored key may come from a smaller cluster, so its restore first sets that count to 0.

A fork's key now includes the key of the request that created its source, which every restore keeps, instead of the id.
The source's name, owner and creation time alone were rejected: two arenas that a script creates can share all three.

**Limits.** By reading, two requests that are in progress at once can still select different partitions if partitions are
added between them. This was not reproduced.

**Test.** `Admission.RepeatedCreationMakesNoSecondArenaWhileItsOriginalPartitionHasNoLeader` and `ChangedArenaIdTest`, both
former expected failures; `Admission.RestoreOfAClientKeyWaitsUntilCreationsSearchItsPartition`.

**Cost.** After partitions were added, a creation with a key can need several leaders. After the restore of an arena with a
key, it always needs partition 1. That restore needs the controller, and repeats a request after 0.5 s.

**Regressions.** See bug-creation-needs-first-partition.md and bug-fork-of-another-copy.md.
