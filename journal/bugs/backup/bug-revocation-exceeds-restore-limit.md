# One revocation made all later backups unrestorable

**Found by.** An independent review of restored revocation times.

**Symptom.** After a revocation with the maximum time, 9999999999, `revoke` of that subject made `restore` fail with `invalid_argument`.

**Cause.** A repeated revocation adds 1 s, without that limit.

**Fix.** The limit applies to every stored time.

**Test.** `test_revocation_at_the_maximum_time_stays_restorable`, which failed before the fix.

**Cost.** None.
