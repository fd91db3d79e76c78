# A key's second deletion revived a guest's link

**Found by.** An independent review.

**Symptom.** A replacement cluster started with a deleted token key, deleted it again and restored the backup. A guest's link that the
first deletion had ended worked again.

**Cause.** A key had one deletion time, revocation times merge by their maximum, and the guest's token had expired by the second time.

**Fix.** Each deletion has its own subject, and a reinstatement adds one for each deletion that it undoes (`KeyDeletionTimes`). The first
remaining deletion after the link's `iat` decides, or else the last. Starting a new cluster with the key undoes nothing.

**Failed attempt.** Without the subjects for reinstatements, a mistaken deletion that was undone ends valid links at the planned
rotation. The model test shows that with its first seed.

**Test.** `RepeatedKeyDeletionTest`, and `KeyRotationModel`, which now checks guests' links and replaces the cluster; both fail
without the fix. The model also passed 6,000 seeds for token keys and 900 for sign-in keys.
`Token.GuestLinkEndsWithTheFirstDeletionThatFollowsItsIssueAndIsNotUndone` has the boundaries.

**Cost.** One entry in `GET /v1/revocations` for each deletion and each reinstatement. Development versions of 0.3.0 did not record
reinstatements, so a deletion that was undone there counts again once the key is removed.
If a cluster goes on using a key that its restored backup had deleted, its next deletion also ends guests' links whose `iat` is absent
or precedes the first.
