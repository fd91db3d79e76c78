# Endless handovers, and a drain that never ended

**Found by** an independent test of the log.

**Symptom.** With one slow disk, its partitions changed their leader every few seconds. With all controller hosts
drained, `wait` failed for good.

**Cause.** The preferred member could not sync its term within the vote timeout, and each new leader tried again. The
controller's leadership counted as work although no host could take it.

**Fix.** A node reports a slow disk until `transfer_delay` after its writes are fast again, and gets no preferred
handover meanwhile. The controller's leadership counts only while an undrained host is alive.

**Tests.** `Election.PreferredMemberWithASlowDiskGetsNoHandoverUntilItIsFast`, and the drain in
`ClusterHistory.ErasedFormerMembersDoNotCreateAPartitionAgain`.

**Cost.** An idle node with a slow disk writes one empty batch every 3 s.
