# A foreign log of 0.1.0 removed the cluster's own members

- **Found by** a simulated test for a [known issue](bug-foreign-directory-without-comparison.md). It was not run on real processes.
- **Symptom.** At an upgrade, one node had another cluster's log, which named other members and had no entry to compare. The two
  intact members left the partition. A later term sufficed; the known issue had assumed a forced recovery.
- **Cause.** Before it had recovered, the foreign member answered each node outside its configuration with a removal.
- **Fix.** A log of 0.1.0 announces no removal until a leader has continued it. The partition pauses until that node is emptied.
- **Wrong guess.** That empty members pass the later term on. Keeping them from taking it changed nothing.
- **What remains.** If the log names only one other member, it sees one lagging and one empty member, and recovers. Counting empty
  members against it fixed that, but failed `Upgrade.OneLaggingAndOneEmptyDirectoryRecoverFromTheThird`: one lost disk would need
  a forced recovery. `Upgrade.ForeignLogWithOneOtherMemberIsNotContinued` is expected to fail.
- **Tests.** `Upgrade.ForeignLogWithTwoOtherMembersRemovesNoMember`, `Upgrade.MemberThatMissedItsRemovalLeaves`.
- **Cost.** A member that missed its removal under 0.1.0 leaves only once the partition has a leader.
