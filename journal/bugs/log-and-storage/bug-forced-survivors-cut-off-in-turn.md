# A generation that never served ended one that did

- **Found by** the developer of [the previous fix](bug-unlinked-forced-survivors.md), in a simulated cluster.
- **Symptom.** Two unlinked survivors were forced, and each was cut off as its generation started. The earlier one returned and
  served. The later one's return then ended everything saved since.
- **Cause.** The replacements helped a generation to serve although they had answered the request for a higher one.
- **Fix.** As in the first phase of Paxos, a request names its generation, which starts only once a majority of the desired voters has
  promised it. Members sync the promise before they answer, and send it in every message. A survivor that is still the only voter
  resigns when it sees a higher promise, before it counts that message, and repeats its forced recovery above it. So a dead
  survivor blocks no other. Blobs stay inherited across the generation that never served.
- **Why it is safe.** The majority that promised the higher generation shares a node with any that the lower one needs to serve. If
  that node joined the lower one first, its answer ends the other survivor's log. Otherwise its acknowledgement causes the retry.
  A retry keeps the sole voter's whole log, and needs the answers of the same majority with which it would have served.
- **First attempt.** It recorded the promise only in `HostedPartition::receive()`, which an empty directory skips for an unconfirmed
  history. A forced controller then waited forever (`ClusterHistory.ForcedControllerLearnsThePartitionsThatItNeverKnew`).
- **Rejected** by argument. Raising the generation at once, without a majority's promise, ends the other survivor's if that one serves.
- **What remains.** A node that is no member, such as a spare or an empty directory without a history, has no WAL record for the
  promise, and forgets it at a restart (`LostMajority.EntriesOutlastTwoSurvivorsThatOnlyASpareAnswered`, expected to fail with the
  restart). Storing it in a tombstone was not built. `forced.pml` does not model the promise.
- **Tests.** `UnlinkedSurvivors.EntriesOutlastTwoSurvivorsThatAreCutOffInTurn` and the three after it,
  `LostMajority.EntriesOutlastUnlinkedSurvivorsThatAreCutOffAtRandom` and
  `BlobRepairerTest.BlobIsInheritedAcrossAGenerationThatWroteNone`. All failed before the fix.
- **Cost.** Two message fields and one WAL field, absent outside forced recoveries. A retry takes about 2 s. The promise of a
  cancelled request can cause one too.
