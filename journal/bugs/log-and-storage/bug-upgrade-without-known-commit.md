# An upgrade from 0.1.0 took the cluster's own disks for foreign ones

**Found by** an independent test of the operator's tools.

**Symptom.** Two of three sequencers started once on empty directories, and then on their own. Unused partitions stayed without a
leader. On the simulated network it also sufficed that the only member that had stored a commit started last.

**Cause.** Only a log with a stored commit marked its members' disks as those of 0.1.0. The others drew new disk ids, which the
marked logs did not share, and did not notice an empty majority.

**Fix.** Any entry marks them. While no commit is known, an empty log that 0.1.0 itself stored still counts as lagging, not as wiped.

**Tests.** `Upgrade.LogWithoutAKnownCommitWaitsForTheDisksOfAnEmptyMajority` and `OnlyMemberThatKnowsOfACommitMayStartLast`.

**Cost.** An unused partition that loses two disks before the upgrade needs a forced recovery, as the others do.
