# A planned key rotation ended a guest's link after a restore

**Found by.** An independent review of the fix for a [second deletion](../access/bug-second-key-deletion-revives-link.md).

**Symptom.** A replacement cluster used a key that its backup had deleted. A guest created a link there and expired. The key's planned
deletion then ended the link.

**Cause.** The first deletion after the link's `iat` decided, but a link inherits `iat` from the owner's token.

**Fix.** The new claim `creator_used_at` has the link's creation time. Without it, `iat` still decides.

**Test.** `PlannedRotationTest`, which failed before the fix. `KeyRotationModel` now varies both times.

**Cost.** About 40 bytes in a guest's link.

## Open: a link from before the backup's deletion

If the backup lies between a mistaken deletion and its undo, such a link works after the restore, and ends at the planned rotation.
The cluster then has the same link, revocations and key files as in `RepeatedKeyDeletionTest`, where the key leaked and the link must
end, so no rule gives both answers. Refusing is the safer error. The allowance for clock skew extends this to links from the 60 s after
the deletion. The second test of `PlannedRotationTest` is expected to fail.

**Failed attempt.** The controller recorded an undo for a restored deletion if every gateway and router had the key. That test then
passed, but in `KeyDeletionAfterRestoreTest`, where the replacement cluster only has outdated key files, a link that the leaked key's
deletion had ended worked even after the second deletion. The attempt was undone.

**Why no fix is possible.** Take two clusters with the same history through the backup. One then undoes the deletion; the other
does not. Both are lost, and replaced from that backup and from the key files that preceded the deletion. The undo was stored only
in the lost log, so both replacements have identical inputs, but the link must survive in one and end in the other. Likewise, a
link from the 60 s after the deletion equals one that a gateway whose clock was ahead created before it.

**Rejected.** Refusing such links while the cluster has the key. It would end the valid ones sooner, and the key's holder can sign any
token during that time.

**Remedy.** Only the operator knows of the undo, and can [repeat it](../../../docs/backup.md#restore) (`RepeatedUndoTest`).
