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
- **Remaining.** With 24 clusters on 20 cores, 8 or 9 restarts still suspended the arena in 11 of 48 runs. Each was live again
  after 4.5 to 7.3 s. The probable cause is that the other simulators are killed before they have connected, so the leader sees only
  the trial's exit. Not tried: counting a trial's exit only while another simulator is connected.
