# Open: a forced recovery applies a command that was reported as not saved

**Found by** the simulation.

**Symptom.** A leader is cut off with uncommitted entries. Its successor reports their commands as not saved, the
majority is lost, and the forced survivor commits them.

**Cause.** The survivor's state is the same in two runs. In one, its last append reached a follower, and the successor
committed and acknowledged it. In the other it did not, and the successor fenced it. All evidence of which happened was
on the lost disks.

**Fix.** None keeps both promises. These were compared by argument, and none was built:

| Option | Outcome |
|---|---|
| A former leader drops the entries that it never saw committed | Loses acknowledged commands that the survivor holds, and does not help a surviving follower of five |
| Drop only entries that were never sent | A leader sends until its failure timeout, by which time its window of eight entries is full |
| Report "not saved" only after the deposed leader has synced the fence | Commands have no outcome while one member is down |
| Clients return their refusals after the recovery | The ticks are applied by then, and a client may be gone |

**Tests.** `Members.CommandReportedAsNotSavedStaysUnappliedAfterForcingTheDeposedLeader`, marked as expected to fail.
The simulation's checker still allows exactly this case.
