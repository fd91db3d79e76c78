# Three gaps that the calmer control loops left

**Found by** an independent test of [those changes](../../control-loops.md), and by reading them.

| Symptom | Cause | Fix |
|---|---|---|
| Neither `status` nor an alert named a stalling simulator | It is only marked as noisy, and only the log showed marks | A warning, `tickarena_noisy` and `NodeNoisy`. One burst marks a node for 10 minutes, so the alert waits for 12 |
| Replicas stayed on a simulator that was evicted for loss or flapping | Moves off evicted simulators had been removed for every reason, although only stalls follow the load | They move as a second noisy replica does: paced, and only to a quiet simulator with room |
| A slow leader kept leading for up to 320 s, or until the noisy mark passed to it | The limit of a third was taken by a node that had recovered, but was in its backoff | An outlier of 2 s ends the eviction of a node without symptoms for 5 s. Those 2 s double with its own relapses, so a loop still slows down |

The independent check's faults for slow simulators waited for an eviction that could not come. They now wait for the mark, and check the limit on marks and that stalls evict no simulator.

**Tests.** `Eviction.WarningNamesAStallingSimulator`, `UnreliableSimulators.*`, `SeparateHostOutliers.LastingOutlierDoesNotWaitForTheBackoffOfARecoveredNode`, and for the loop `TwoNodesThatStallUnlessEvicted...`.

**Cost.** A lossy or flapping simulator's replicas are rebuilt elsewhere. Without traffic it shows no loss, so it returns and fills again after each backoff. On uneven hosts, `NodeNoisy` can name up to a third of a role for good.
