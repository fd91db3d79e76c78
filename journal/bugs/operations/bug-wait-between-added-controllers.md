# `wait` blocked midway through a rolling change to five controllers

**Found by.** A tester of the operator's tools.

**How it showed.** After the restart of the first added host, `wait` timed out.

**Cause.** That answer is correct. The voters change in one step, once the leader lists five hosts and both added ones are
ready.

**Fix.** "Rolling restart" in docs/operations.md gives the order. The code is unchanged.

**Test.** The procedure was run once on five sequencers under load; no automatic test covers it.

Cost: none.
