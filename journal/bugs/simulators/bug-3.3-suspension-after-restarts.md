# Restarts of all simulators suspended a healthy arena for good

- **Found by** an independent test of the cluster.
- **Symptom.** After three to six quick restarts of all simulators, a heavy arena was suspended. Its acknowledged commands
  were never applied.
- **Cause.** The leader counted every exit during an isolated run as the arena's crash, and a suspension had no end.
- **Fix.** After three such exits, one replica alone tries the suspect ticks. The exit of a simulator without that replica
  shows an outage, and resets the count. Three exits of the trial replica alone suspend the arena. Such a suspension is
  retried on one simulator after 4 s, doubling up to 256 s, and ends when that simulator has run all ticks. That also frees the
  arenas that earlier releases suspended. Imports, unreproducible hashes and scenes that do not load stay suspended.
- **Rejected.** A signal handler that marks a crash cannot see the kernel's kill for lack of memory. With only the reset, two
  crashing arenas would excuse each other without end, so 18 exits suspend an arena in any case.
- **Failed attempt.** The first version kept the leader's count of closed ticks, although a suspension closes the scheduled
  ticks. A resumed arena then accepted commands for past ticks, which the simulation reported in 11 of 78 runs.
- **Tests.** The `FatalCommand` tests. The simulation no longer excuses a suspended arena: after its `suspension` schedule,
  every view must be live again.
- **Cost.** An arena that really crashes costs one simulator restart per trial: four without clients, and then one per 256 s at most
  while it is used. Log entries and arena records have new fields, in format version 2.

## On loaded hosts

- **Found by** repeating that test with 24 clusters on 20 cores.
- **Symptom.** 8 or 9 restarts still suspended the arena in 11 of 48 runs. Each was live again after 4.5 to 7.3 s.
- **Cause.** Each trial passed, but the next kill came while the two further replicas loaded. Those exits added up to 18.
- **Fix.** The exit of a simulator whose replica has run all suspect ticks clears the counts. A passed trial alone does not, so
  an arena that crashes all simulators but one is still suspended.
- **Wrong guess.** The cause was thought to be simulators that are killed before they connect, so that the leader sees only the
  trial's exit. The fix above alone ended the symptom in 60 runs. A unit test shows that second way too, so a trial
  now waits until two simulators are connected. Ignoring a trial's exit while no other is connected was rejected, because a
  crashing arena could then end each simulator as it returns, 18 times.
- **Measured** with six clusters on four shared cores, at load averages near 100: 19 of 160 runs suspended the arena
  before, and 0 of 100 with both changes.
- **Tests.** `FatalCommand.RestartsAfterOneSimulatorRanTheSuspectTicksSuspendNoArena`,
  `RestartsBeforeASecondSimulatorConnectsSuspendNoArena`, `ArenaThatCrashesAllSimulatorsButOneIsSuspended`.
- **Cost:** no trial while only one simulator runs. No arena can verify a tick then.
- **Remaining.** 18 exits still suspend an arena, which takes about 15 restarts in a row, each before any simulator has run its
  ticks. A leader cannot tell them from three arenas that crash one simulator each, since those may have other leaders.
  `ManyRestartsBeforeAnySimulatorRanTheSuspectTicksSuspendNoArena` is expected to fail.
