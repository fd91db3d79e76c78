# Simulators in one control group each count all its memory (open)

**Found by** an independent test of the core: three simulators that shared 150 MiB admitted arenas beyond 85% of it.

**Cause.** A load report has its group's limit and utilization, but does not identify the group, and `sum_memory` adds the reports.

**Expected failure.** `ClusterCapacity.MemoryOfASharedControlGroupCountsOnce`. A fix needs an id of the group, which that test must then set.
A burst of wakes in a real cluster is no reliable test: on saturated cores, two runs peaked at only 126 and 132 MiB.
