# A fast control loop got its commands applied 2 s late

**Found by.** An independent test of the fixes to the clients.

**How it showed.** With `drive(); time.sleep(0.001)` on a healthy cluster, the median command was applied after 121 ticks,
and about 1,900 in 20 s were refused as `unavailable`.

**Cause.** Since the fix of 2.10, a router answers a flood by ending the epoch. The client resent up to 512 old commands
in the next epoch, which ended that too. It also forgot why the epoch had ended before it refused the expired commands.

**Fix.** The client core refuses submissions above 60 per second, beyond a burst of 602, with `rate_limited`. That is
above what a sequencer accepts and below a router's limit. Commands that expire after a rate-limited epoch get that code.

**Limits.** Four or more flooding programs of one identity on one router loop can still exceed its limit.

**Test.** `CommandSessionTest.FloodIsRefusedBeforeItExceedsTheRateOfARouter` and
`CommandThatExpiresAfterARateLimitedEpochIsRateLimited`.

**Cost.** The benchmark's students, who use the same core, send at most 60 commands per second after that burst.
