# Above 64 nodes, arenas stopped beside a drained simulator

**Found by** an independent fault test. Of four simulators, one was drained and two were killed 40 s later. With 65 nodes all classes stopped, and with 64 they continued on the drained one.

**Cause.** Links open on demand above 64 nodes, and a leader leased none to a drained simulator. Placement considers only simulators that answer.

**Fix.** A sequencer that finds fewer than three usable simulators also leases the nearest drained ones.

**Test.** `SparseCluster.DrainedSimulatorGetsTheReplicasOfArenasThatWouldStop`.

**Cost.** Up to 12 more links for each partition that a sequencer leads, while simulators are that scarce or busy.
