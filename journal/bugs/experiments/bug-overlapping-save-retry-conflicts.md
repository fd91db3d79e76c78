# A save that was repeated while the first was in progress got `conflict`

**Found by.** An independent test of the core.

**How it showed.** Of two overlapping saves with one name and no `last_tick`, one got 409: 10 of 10 times with a link delay of
100 ms, and 1 of 10 without a fault.

**Cause.** The gateway looked for an earlier copy only before it saved. The log compares last ticks, which differ.

**Fix.** After a `conflict`, the gateway looks for that copy again, by the same rule.

**Test.** `RepeatedSave.ReturnsASaveThatOvertookItUnlessThatHasAnExplicitEnd`.

**Cost.** One further request to the leader for a conflicting save without `last_tick`.
