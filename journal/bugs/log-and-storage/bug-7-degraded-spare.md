# A spare with a full disk was chosen for good

**Found by** reading, and confirmed by an independent test of the core.

**Symptom.** Partitions of a dead sequencer stayed at two working members, although healthy spares ran.

**Cause.** The planner treated a degraded node as any live one, and never replaced a node that still reported.

**Fix.** Replacements prefer healthy nodes. A node that cannot write its WAL counts as down, and is replaced after the
same delay.

**Tests.** `PartitionPlanner.ReplacesALostMemberWithAHealthySpare`.

**Cost.** A replacement may share a zone until the next rebalancing.
