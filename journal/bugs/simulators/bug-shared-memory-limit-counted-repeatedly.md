# Simulators in one control group each counted all its memory and CPU quota

**Found by** an independent test of the core: three simulators that shared 150 MiB admitted arenas beyond 85% of it.

**Cause.** A load report had its group's limit and utilization, but did not identify the group, and `sum_memory` added the reports. Under a CPU quota, a node reported no CPU set.
Without a group's limit, memory was not counted at all.

**Fix.** A report identifies the group of its lowest memory limit by the host's boot id and the group's inode, which unlike its path is the same in every container. Each group's limit
and usage count once, and every simulator's reservations. The group of a CPU quota serves as the CPU set. The host is the outermost group, with its `MemTotal` and `AnonPages`.

**Tests.** `ClusterCapacity.MemoryOfASharedControlGroupCountsOnce`, which was an expected failure, `ControlGroups.ProcessesHaveTheIdsOfTheGroupsThatLimitThem` and `MemoryOfTheHostAppliesWithoutALowerLimit`.

**Cost.** A report has up to 16 more bytes. On a host without a limit, other programs' anonymous memory now counts toward the 85%. A simulator of 0.4.0 reports no group and counts as before.
