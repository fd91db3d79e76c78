# A restore forgot a key's deletion

**Found by.** An independent review of the stored key deletions.

**How it showed.** A host that had missed a deletion accepted the key again after a restore into empty sequencers.

**Cause.** The backup had the deletion only as a revocation, which the vote on keys did not read.

**Fix.** A key with such a revocation is deleted once most of all gateways and routers lack it. Sign-in keys now get one too.

**Rejected.** Deleting the key unconditionally: the revocation outlasts a reinstatement, so a restore could lock everyone out.

**Limits.** One of two hosts still accepts the key.

**Test.** `RestoredDeletionTest`, which failed before the fix.

**Cost.** `GET /v1/revocations` also lists each deleted sign-in key.

## A host that joins later

**Symptom.** A host that joined after the restore accepted the key until the controller had its report.

**Cause.** The controller voted only on keys that some node had reported.

**Fix.** It also votes on each key whose deletion in the revocations was not undone, so the host's first map lists the key.

**Test.** `KeyRotationModel.HostThatJoinsAfterARestoreRefusesADeletedKeyBeforeItsReport`, and a restore and join in each seed of the
model. All three tests fail without the fix.

**Cost.** A restored cluster's map lists the backup's deleted keys, as the original's did.
