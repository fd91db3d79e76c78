# Leader changes and failed links restarted the delay of hibernation

- **Found by** an independent fault test, in which an unused arena hibernated after 90 to 120 s instead of 65 s.
- **Cause.** The delay was the leader's volatile state, so a new leader restarted it. Until a router watched the arena there, the timeout of any link restarted it once more,
  with the length for moving bodies (`bug-delay-closes-admission.md`).
- **First decision.** The manual stated both, which fixed nothing.
- **Fix.** From cluster version 6, each tick of an unused arena carries the timer, every member keeps the newest, and a new leader continues it. A failed link lengthens the delay
  only if the arena was in use under the previous leader, counts from the first unused tick, and is ignored if it is a simulator's.
- **Rejected.** A field of the arena's record: it would change snapshots and backups, and differ between members of two builds.
- **Measured** on real processes, with a killed leader, a restart of all sequencers and two paused nodes: 63.5 s instead of 101.3 s, one run each.
- **Cost.** About 12 bytes of WAL per tick of an unused arena, and a lookup per tick and arena on each member. A new leader that has applied no tick of the arena since it
  loaded a snapshot still restarts the delay. An idle arena whose class may be behind a failed link still stays awake for a minute, on purpose.
- **Tests.** `HibernationDelay.*`, which replace a test that asserted the restart, and `CutOffClass.*`.
