# A planned key rotation ended a guest's link after a restore

**Found by.** An independent review of the fix for a [second deletion](bug-second-key-deletion-revives-link.md).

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
