# An outage of simulators spent the earlier headroom repeatedly

**Found by** an independent fault test of [the first fix](bug-restart-admits-waiting-arenas.md). Classes that started while simulators were down led to 114-153% of the memory, or to 28-30 arenas on cores for 2. A slow rolling restart of a full cluster led to 124-128%.

**Causes.** Nothing subtracted admissions from the earlier headroom, and the queue forgets them after 400 ms. And a rolling restart was one outage, whose 60 s ran from the first exit.

**Fix.** A sequencer subtracts the arenas that it has admitted since and that still run, times the number of sequencers. Each simulator's first exit restarts that limit, now 30 s, up to 5 minutes in all. A crash loop of one simulator does not.
Admissions during an outage also stay revocable, so an excess of cores is taken back.

**Failed first.** Without that last part, three of four runs ended with 4 to 7 overloaded arenas on the cores for 2.

**Measured**, one run each without and with that part: 78-81% with one simulator down, 93-95% with all down, 86-95% after the rolling restart, each with 10 arenas. Three runs of three ended with 2 arenas on the cores for 2, and the first at 60 ticks/s.

**Remaining (U32).**

- Sequencers do not see each other's admissions during an outage, so each can take the room for the last arena, and an excess of memory is not taken back. No test: the fixture wakes arenas in one partition only.
- Restarts in turn for over 5 minutes outlast the limit, which keeps an old headroom from blocking admission for good. No test.
- The same fault test saw 10 of 19 restarts of the controller's leader admit arenas, from 84% to 91-93% of the memory. Without that leader, a simulator with no direct report counts as idle and `check_memory_capacity` is skipped.
  The expected failure `FullMemory.LossOfTheControllersLeaderAdmitsNoWaitingArena` shows that path; the real runs were not traced. No fix was tried: using the last map instead [kept a cluster at capacity](bug-stale-capacity-without-controller.md).

**Cost.** During an outage, an arena that exceeds its sequencer's remaining share waits even if the others leave theirs unused. Each ticket has two more pointers.

**Tests.** `PartlyUsedMemory.*`, `FullCores.AdmissionDuringAnOutageOfAllSimulatorsIsRevocable`, `FullMemory.RollingRestartOfOverAMinuteAdmitsNoWaitingArena` and `FullMemory.RepeatedExitsOfOneSimulatorDoNotExtendTheReservation`.
