# A lagging follower deleted live blobs as orphans

**Found by.** A review of code that was not merged, from which the fix and its test are ported.

**Symptom.** After a restart during a snapshot transfer, the follower deleted the blobs that it had fetched, and fetched
them again.

**Cause.** A member counted as current once it had applied its own commit index, however far ahead the leader was.

**Fix.** Orphans are deleted only by a member that has applied an entry of the current term and the leader's commit
index.

**Test.** `Members.LaggingFollowerKeepsTheBlobsOfAnInterruptedSnapshot`.

**Cost.** None.
