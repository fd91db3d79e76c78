# A saturated cluster kept admitting classes

- **Found by** load tests of 0.1.0 (admission.md), and by reading (sequencer-admission.md).
- **Cause.** Each process compared its own CPU time with all cores of its host, so on shared cores none reached its threshold.
  Only gateways checked a sequencer's load, so a client with an earlier token still woke an arena.
- **Fix.** Nodes with the same boot id and affinity mask add up their CPU time, averaged over 10 s. Arenas are refused while
  half of the simulators or sequencers run on cores that are over 85% used. A leader checks its own load before it wakes an arena.
- **Rejected.** The earlier prototype's rule on late ticks, with which admission depends on other programs and on disks.
- **Tests.** `Load.NodesThatTogetherSaturateSharedCoresRefuseArenas`, `Placement.SaturatedLeaderWakesNoArenaForAnEarlierToken`.
- **Cost.** More refusals. The threshold is not calibrated, and an idle cluster admits for about 20 s after it is saturated.
- **Related.** [Standby connections](bug-5.22-standbys-on-late-router.md) and [TLS surges](bug-5.22-tls-surge.md).
