# Open: a member that crashed before its first write counts as wiped

- **Found by** a sweep of `RandomFaults`, seed 110851, one of 4,800.
- **Symptom.** Only node 3 lost its disk, but the partition pauses with "nodes [2, 3] have lost their logs".
- **Cause.** Node 2 sent recovery requests with the id of its empty disk, crashed before its first WAL write, and drew another id.
  Two ids mean a replaced disk. That matters only until the member has recovered once or holds an entry, and node 2 had done neither.
- **Fix.** None was attempted. A candidate: send no request until the id is durable, which changes the start of every new member.
  A forced recovery on the remaining member keeps all of its log.
- **Test.** `LostMinority.MemberThatCrashedBeforeItsFirstWriteDoesNotCountAsWiped`, expected to fail.
- **Cost:** none.
