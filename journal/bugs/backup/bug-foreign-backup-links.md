# Old links opened the arenas of another cluster's backup

**Found by.** An independent test of the operator's tools.

**Symptom.** After another cluster's backup of 0.2.0 was merged first, the cluster's own teacher links reset its arenas.

**Cause.** Both old releases give every cluster the same arena and link ids, and their links have no nonce. Their
backups do not contain the cluster id, which was checked with both binaries, so a restore cannot tell its own from
another.

**Fix.** Such a link's stored expiry time serves as its nonce, since its token and all its identities expire in that
second. Links that `up` of 0.2.0 printed have another expiry, and are exempt. Tokens that name only an arena id have
nothing to compare; changing the ids instead would break them after a restore of their own backup.

**Test.** `LinkWithoutNonceTest`. `ForeignBackupMergeTest` shows the remainder, and is expected to fail.

**Cost.** One field in the revocations that routers receive. Two links with equal ids that expire in the same second
still match.
