# A restore revoked its own token

**Found by.** An independent test of the operator's tools.

**Symptom.** A backup revoked `admin` at a time ahead of the clock. Every `restore --config` failed with `token_revoked` until then.

**Cause.** The command line signs its token for the subject `admin`, and the restore stores the revocations first.

**Fix.** A restore that signs its own token continues as `admin-restore` once `admin` is refused. It has the token key, so that
gives it no new access.

**Rejected.** Always using that subject: revoking `admin` would then miss the token of every restore.

**Test.** `test_restore_with_the_token_key_outlasts_a_revocation_of_admin`, which failed before the fix.

**Cost.** Revoking `admin` does not stop such a restore. Other commands need a token of another subject until the revoked time, as in
the original cluster.
