# On full disks, an archived arena was reported as `no_quorum`

**Found by** an independent test of the operator's tools.

**Cause.** The arena's load could not be logged, and its request waited for it until the gateway's timeout.

**Fix.** While no majority has space, such a request gets `overloaded` with that cause. It has no cost.

**Test.** `FullDisk.RequestForAnArchivedArenaNamesTheFullDisks`, which failed before the fix.
