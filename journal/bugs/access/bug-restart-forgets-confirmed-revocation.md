# A restart beyond a split undid a confirmed revocation

**Found by.** A review of the confirmation, and reproduced in the simulation.

**How it showed.** Two members of a partition confirmed a revocation, which got 201. They restarted beside the third member and a gateway, which had been cut off, and
without the controller. That gateway then answered the revoked token with 200. A revocation also got 201 beside a far majority if the map lacked the far gateway, as after an hour.

**Cause.** Only the controller's log stored revocations. And a confirmation by all gateways and routers of the map was enough, although they store nothing.

**Fix.** Each sequencer stores the revocations and key states, and only a majority of every partition that has stored one confirms it. After a recovery, that majority is
counted among the remaining voters. The [design](../../revocation-in-a-split.md) has the cost.

**A regression of the first fix,** found by an independent fault test: a sequencer on the directory of another history offered its stored state, and a node that had no history yet merged it,
which could delete the cluster's key. Such a node now keeps the offer aside until it has that history. The same test showed that a full disk was described as a network split.

**Test.** `RevocationRecovery.DirectoryOfAnotherHistoryRevokesNothing`, `RestartBeyondSplit`, `SplitNetwork` and `RevocationConfirmation`.
