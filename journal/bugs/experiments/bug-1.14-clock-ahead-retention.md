# One wrong clock deleted new arenas

- **Found by** trying bugs that other projects have reported.
- **Symptom.** With `arena_days`, a sequencer whose clock was two years ahead deleted arenas that were minutes old, and
  logged nothing.
- **Cause.** The leader's clock alone decided. A clock that was behind, on the leader or on the creating gateway,
  likewise stored an old time of last use.
- **Fix.** An arena expires only by the clocks of the leader and of a majority of the partition's voters, which nodes
  now report. The time of last use is the later of the two, and the first archival replaces the gateway's. Deletions are
  logged, and `status` warns of a clock that is a minute off.
- **Test.** `Retention.OneClockThatIsAheadDeletesNothing`, `Retention.OneClockThatWasBehindDeletesNothing`.
- **Cost.** Nothing expires while the controller is down. A leader whose clock is ahead delays the expiry of the arenas
  that it archives.

## With one member down

- **Found by** an independent test of the core.
- **Symptom.** After a restart of all nodes without one of them, a leader whose clock was behind stored an old time of last use.
  Once the clock was corrected, its arenas were deleted.
- **Cause.** The stored time was one that a majority had reached, which of two clocks is the earlier.
- **Fix.** It is now one that a majority has not passed. No arena is archived until a majority has reported its clocks.
- **Test.** `Retention.OneClockThatWasBehindDeletesNothingWhileAnotherMemberIsDown`.
- **Cost.** A sequencer that has had no map since its start keeps unused arenas in memory.

## With a dead member's last report

- **Found by** an independent test with stepped clocks.
- **Symptom.** One member had been down for longer than `arena_days`, and a leader's clock was as far behind. After its correction,
  arenas that had just been used were deleted.
- **Cause.** The dead member's last reported time counted as a second clock that had not passed the leader's.
- **Fix.** Only live members count for the time of last use.
- **Test.** `Retention.LastReportOfADeadMemberConfirmsNoClockThatIsBehind`.
- **Cost.** Nothing is archived while the map shows most of a partition's voters as down.
