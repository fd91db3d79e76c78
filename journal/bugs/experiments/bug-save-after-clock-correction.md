# After a clock correction, a save answered 201 and saved nothing

- **Found by** an independent test with stepped clocks.
- **Symptom.** A save returned an older experiment of the same name instead of 409, for as long as the clock had been ahead.
- **Cause.** The window in which a save counts as a retry had no upper bound.
- **Fix.** It extends 120 s to both sides of the gateway's clock.
- **Test.** `RepeatedSave.DoesNotMatchASaveFromAClockThatWasAhead`.
- **Cost.** A retry through a gateway whose clock is over 120 s behind the first one's gets 409.

## The window opened once more

- **Found by** a developer's review of that fix.
- **Symptom and cause.** When the corrected clock passed the stored time, the old save was recent again for four minutes.
- **Fix.** Two measures that no wall clock affects also end the window: 7,800 further ticks of the arena, and 120 s on the leader's
  monotonic clock. The leader keeps its recent saves in memory, and lists the other experiments as expired.
- **Tests.** The same one, and `Experiments.RetryExpiresByTheMonotonicClockButNotByAChangeOfLeader`.
- **Cost.** One field between nodes, none stored. A retry that follows a restore of the arena can get 409.
- **Limit.** A leader of under two minutes knows no earlier save's age. If the arena has also run for under 130 s since that save, the
  window still opens (an expected failure in the first test). Treating those saves as expired would refuse the retry after a failover,
  which is what the window is for. An exact answer needs a key in the request, which released clients do not send.
