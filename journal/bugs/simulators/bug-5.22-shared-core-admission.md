# A saturated cluster kept admitting classes

- **Found by** load tests of 0.1.0 (admission.md), and by reading (sequencer-admission.md).
- **Cause.** Each process compared its own CPU time with all cores of its host, so on shared cores none reached its threshold.
  Only gateways checked a sequencer's load, so a client with an earlier token still woke an arena.
- **Fix.** Nodes with the same boot id and affinity mask add up their CPU time, averaged over 10 s. Arenas are refused while
  half of the simulators or sequencers run on cores that are over 85% used. A leader checks its own load before it wakes an arena.
- **Rejected.** The earlier prototype's rule on late ticks, with which admission depends on other programs and on disks.
- **Tests.** `Load.NodesThatTogetherSaturateSharedCoresRefuseArenas`, `Placement.SaturatedLeaderWakesNoArenaForAnEarlierToken`.
- **Cost.** More refusals. The threshold is not calibrated, and an idle cluster admits for about 9 s after it is saturated.
- **Related.** [Standby connections](../routers/bug-5.22-standbys-on-late-router.md) and [TLS surges](../routers/bug-5.22-tls-surge.md).

## Admission followed a rise only after 20 s

- **Found by** reading the fix above.
- **Cause.** An exponential average with a time constant of 10 s needs 19 s to reach 85% of a step.
- **Fix.** A process reports its CPU time of the last 10 s, which reaches 85% after 8.5 s.
- **Not changed.** The average of a main event loop. A saturated sequencer reaches its 60% after 9 s. A gateway's part of the
  shared load also comes from it, and is at most 0.37 cores too low after 10 s.
- **Test.** `SharedCoreLoad.ArenasAreRefusedWithinTenSecondsOfSaturation`.
- **Cost:** a burst that saturates the cores for 9 to 19 s now refuses arenas too.
