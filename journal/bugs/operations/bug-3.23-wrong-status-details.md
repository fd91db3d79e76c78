# Fences and `status` gave wrong details

**Found by.** Independent tests of the cluster and of the operator's tools.

**Symptom.** A fence named a later tick, or a healthy replica. `status` listed planned members for a partition without a
majority, and failed through a drained gateway.

**Cause.** Only 32 verified hashes were kept. The API omitted `is_tie`. Members came from the controller's plan.
Readiness was that of the answering gateway.

**Fix.** 512 hashes are kept, and `is_tie` is reported. A partition without a leader lists its last reported members.
`status` judges the cluster from its map if the gateway drains. The window of hashes grows with a replica's lag, up to 4,096
ticks. Beyond that, or just after a change of leader, the fence says `may_differ_earlier`.

**Test.** `HashVerifierTest.ReplicaThatLagsBySecondsDivergesAtItsFirstWrongTick`,
`ClusterMapApi.PartitionWithoutLeaderListsTheMembersThatHoldItsLog`, `test_status.py`.

**Cost.** 7.5 KiB more per live arena on its leader, and up to 64 KiB while a replica lags.
