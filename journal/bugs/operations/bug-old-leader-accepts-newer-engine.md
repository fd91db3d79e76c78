# A leader of 0.4.0 accepted a restore of engine 5, and the arena was suspended for good

**Found by.** An independent test of the operator's tools.

**Cause.** Only the leader compared a restore's or an import's engine versions with the cluster's, and 0.4.0 has no such check. Its simulators then failed to load the arena.

**Fix.** The gateway calls the same check, for the record and for each imported blob.

**Limit.** A gateway and a leader that both run 0.4.0 still accept such a record. So the manual upgrades the gateways first.

**Cost.** None.

**Test.** `UnfinalizedCluster.GatewayRefusesDataOfTheNewerEngine`. `ConcurrentImport` imports engine 5, so its scripted cluster is now finalized.
