# The restart of one simulator doubled the memory of the others

**Found by** an independent fault test. With about 120 resting arenas of 5,000 bodies, two simulators went from 207 MiB to 420-641 MiB, at a limit of 250. Release 0.4.0 stayed at 230.

**Cause.** Each new replica had a checkpoint taken for it, so the others copied all their worlds within a second. Only the number of copies had a bound.

**Fix.** Those checkpoints are optional, so the sequencers request at most a tenth of the smallest simulator's memory of them per 4 s. Other replicas start from the previous checkpoint, as in 0.4.0.

**Rejected.** A bound in bytes on the simulator: it cannot tell optional checkpoints from stored ones, and the leaders repeat all refused rounds together.

**Measured.** In the same test, with a rolling restart of all three, the peak was 229 MiB (one run).

**Remaining (U33).** The final checkpoints of arenas that end together are not paced, because that would delay their hibernation or lengthen their next wake. The loads after a restart of all simulators are not either.

**Cost.** Where memory is scarce, most rebuilds replay more ticks. **Test.** `FullMemory.RestartOfASimulatorMakesTheOthersCopyOnlyAFewWorlds`.
