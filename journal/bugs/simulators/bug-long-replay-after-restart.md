# A slow arena stalled for up to half a minute after all nodes restarted (partly fixed)

**Found by** an independent fault test, with 5.2 to 5.7 s against a target of 5 s. Two clusters on four shared cores showed more. Each had a `field` of 1,500 bodies with 45 students, `chains` of 400 with 20,
and ten small arenas, and all its nodes were killed twice. The cores were saturated, so a tick of `chains` took 25 to 90 ms.

**Causes.** Two bounds counted ticks instead of their cost.

- A new leader has only stored checkpoints, and those were at least 150 to 450 ticks apart. One replay of 321 ticks took 10 s.
- A replica's first job was sized by an estimate of 50 us per tick, so it ran 64 ticks. For 1.4 to 2.3 s, the simulator's other arenas did not even load.

**Fix.** Stored checkpoints are on average at most 1.5 s of computation apart, and a replica's first job has one tick.

**Measured** in alternating runs; the fixes were not measured separately. The longest gap of a student after each restart, in seconds:

| Before | 4.6 | 6.0 | 6.8 | 7.2 | 9.6 | 10.9 | 18.0 | 32.8 |
|---|---|---|---|---|---|---|---|---|
| After | 2.7 | 4.5 | 4.5 | 4.5 | 6.3 | 6.4 | 6.4 | 6.7 |

Eight further restarts after the fix had 2.3 to 8.8 s. Corrupt blobs were not tried again.

**Remaining.** Every arena replays up to 1.5 s of computation at once, and those that resume first take the cores from the others. In one run a small arena waited 5.8 s for 0.2 s of work.
Replaying the cheapest first would shorten the mean stall, but not the sum. A shorter sum needs more stored checkpoints for every arena.

**Tests.** `Replicas.StoredCheckpointOfASlowArenaLeavesUnderThreeSecondsOfComputation` and `SimulatorRole.RebuildTimesOneTickBeforeItRunsSeveralInAJob`.

**Cost.** An arena whose tick takes over 5 ms stores and keeps more checkpoints: 3.3 times as many at 16.7 ms.
