# New partitions never got a leader

**Found by** independent tests of the log and the operator's tools.

**Symptom.** A sequencer was added while it or another failed. Listing, backups and drains then failed for the whole
cluster.

**Cause.** A first election needs every initial member, those could never change, and the map listed the partition at
once.

**Fix.** A pending partition is not in the gateways' list, and the controller creates it again on healthy nodes under a
new log id. Each attempt starts 1,000 terms higher, because simulators may have heard the previous one's leader.

**Review.** Records of earlier releases count as established, so a creation that was stuck at the upgrade never finished. A member
that such a release left empty now continues it (`Upgrade` test).

**Tests.** `ClusterHistory.PartitionsOfAnAddedSequencerThatFailsAreCreatedOnOthers`; the schedule `failed_addition`.

**Cost.** None beyond that of [the single creation](bug-1.3-partition-created-again.md).
