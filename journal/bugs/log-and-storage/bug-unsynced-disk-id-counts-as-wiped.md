# A member that crashed before its first write counted as wiped

- **Found by** a sweep of `RandomFaults`, seed 110851, one of 4,800.
- **Symptom.** Only node 3 lost its disk, but the partition paused with "nodes [2, 3] have lost their logs".
- **Cause.** Node 2 sent recovery requests with the id of its empty disk, crashed before its first WAL write, and drew another id.
  Two ids mean a replaced disk. That matters only until the member has recovered once or holds an entry, and node 2 had done neither.
- **Fix.** Such a member sends no request until its first write has finished. Responses already waited for it. The rule
  also covers an id that a restart read from unsynced pages.
- **Why it is safe.** It only delays messages, as the network may. A wiped member counts in a recovery only through its answers,
  which still carry its new id. The first write waits for no peer, and a member on a full or hung disk could not answer before either.
- **Test.** `LostMinority.MemberThatCrashedBeforeItsFirstWriteDoesNotCountAsWiped`. Its setup relied on requests from a third member
  whose first write hung. That disk now hangs after its first write, and the test still fails without the fix.
  `RandomFaults` passed seeds 108000 to 115199, and the simulation 1,312 runs, 300 of them with a fixed schedule.
- **Cost:** an empty member begins its recovery one sync later.
