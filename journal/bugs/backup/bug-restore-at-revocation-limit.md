# A key's deletion at the revocation limit made backups unrestorable

- **Found by** an independent review. It was a regression of the stored deletion times.
- **Symptom.** With 4,096 revoked subjects and a replaced token key, `restore` failed with `limit_exceeded` and restored no arena.
- **Cause.** The controller stores a deletion time as a revocation without a limit. The gateway counted it against the 4,096.
- **Fix.** `token-key-` subjects have a limit of their own.
- **Test.** `ClusterMapApi.RevokedSubjectsAndDeletedKeysHaveSeparateLimits`, which failed before the fix.
- **Cost.** The map can hold 4,096 more entries. Each new revocation scans the list once.
