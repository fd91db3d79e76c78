# A slow downlink made the SDKs refuse a third of their commands

**Found by.** An independent test of the clients. A regression of the fix in bug-5.12-rate-limited-after-stall.md.

**How it showed.** At 100 kbit/s, with 1,000 moving bodies, 312, 331 and 379 of 900 commands were refused. Release 0.2.0
refused 0, 37 and 91.

**Cause.** Any outcome that was 2 s late ended the epoch. Later commands expired while the answer to the open was queued.

**Fix.** The epoch ends only if 60 commands have also been sent since the latest outcome. 66, 70 and 72 were then refused.

**Attempts.** Ending it at 60 unanswered commands, or after 8 s, left 212 to 261 refusals.

**Test.** `CommandSessionTest.StalledEpochTakesOnlyTheCommandsThatFitIntoABurst`, which replaces
`StalledEpochTakesNoFurtherCommandsAlthoughItsConnectionStays`.

**Cost.** Once the link was fast again, the status took 31 to 33 s to become `live`, as in 0.2.0. With the regression it
took under 1 s. The delay matches the router's documented 30 s of periodic snapshots.
