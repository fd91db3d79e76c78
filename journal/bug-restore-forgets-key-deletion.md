# A restore forgot a key's deletion

**Found by.** An independent review of the stored key deletions.

**How it showed.** A host that had missed a deletion accepted the key again after a restore into empty sequencers.

**Cause.** The backup had the deletion only as a revocation, which the vote on keys did not read.

**Fix.** A key with such a revocation is deleted once most of all gateways and routers lack it. Sign-in keys now get one too.

**Rejected.** Deleting the key unconditionally: the revocation outlasts a reinstatement, so a restore could lock everyone out.

**Limits.** One of two hosts still accepts the key. So does a host that joins after the restore, until the controller has its report
(`KnownError.HostThatJoinsAfterARestoreAcceptsADeletedKeyUntilItsReport`).

**Test.** `RestoredDeletionTest`, which failed before the fix.

**Cost.** `GET /v1/revocations` also lists each deleted sign-in key.
