# Bugs: simulators

Replicas, suspension and admission.

- [Restarts of all simulators suspended a healthy arena for good](bug-3.3-suspension-after-restarts.md)
- [A crash in a checkpoint was never attributed, and a suspended arena was never archived](bug-5.21-crash-in-checkpoint.md)
- [A saturated cluster kept admitting classes](bug-5.22-shared-core-admission.md)
- [Admission ignored stolen CPU time](bug-admission-ignores-stolen-time.md)
- [Acknowledged commands of a suspended arena never resolved](bug-7-commands-of-suspended-arena.md)
- [A join returned without a rover if the arena was suspended at that moment](bug-claim-in-suspended-arena.md)
- [Jitter, or one slow arena, closed admission while cores were free](bug-delay-closes-admission.md)
- [Three gaps that the calmer control loops left](bug-eviction-gaps.md)
- [A returning node exceeded the limit on evictions and noisy marks](bug-returning-outlier-exceeds-limit.md)
- [A slow arena stalled for up to half a minute after all nodes restarted (partly fixed)](bug-long-replay-after-restart.md)
- [Above 64 nodes, arenas stopped beside a drained simulator](bug-drained-simulator-has-no-link.md)
- [A second fault stops views while no router reaches two simulators](bug-gaps-in-moves-from-unreachable-simulators.md)
- [Arenas whose admission was taken back stayed awake](bug-held-arenas-are-unlogged.md)
- [Leader changes and failed links restarted the delay of hibernation](bug-hibernation-delay-restarts.md)
- [A leader change forgot the exits that suspend a large arena](bug-leader-change-forgets-interruptions.md)
- [A leader change restarted the delay of a suspended arena's trial](bug-leader-change-restarts-trial-delay.md)
- [Arenas that exceed the memory of simulators were not suspended](bug-memory-crashes-after-suspect-ticks.md)
- [Evictions and moves did not settle on noisy hosts](bug-control-loops-do-not-settle.md)
- [Simulators stayed unreachable after a cut that outlasted the controller](bug-outdated-unreachable-simulators.md)
- [Simulators in one control group each counted all its memory and CPU quota](bug-shared-memory-limit-counted-repeatedly.md)
- [A cluster that loses its controller at capacity stays at capacity](bug-stale-capacity-without-controller.md)
- [A suspension outlasted the restarts that caused it](bug-suspension-outlasts-its-cause.md)
- [Three restarts kept a sequencer from leading for ten minutes](bug-restarts-mark-node-noisy.md)
- [The restart of one simulator doubled the memory of the others](bug-restart-doubles-memory.md)
- [A restart of simulators admitted waiting arenas](bug-restart-admits-waiting-arenas.md)
- [An outage of simulators spent the earlier headroom repeatedly](bug-outage-spends-headroom-repeatedly.md)
- [A replica on a slow host lagged without a bound](bug-unbounded-replica-lag.md)
