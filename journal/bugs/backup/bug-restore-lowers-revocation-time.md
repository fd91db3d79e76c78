# A restore lowered revocation times, and succeeded

- **Found by** an independent test with stepped clocks.
- **Symptom.** After a restore through a gateway whose clock was an hour behind, a revoked token worked again.
- **Cause.** A gateway stores no revocation time beyond its clock, and the restore did not check what was stored.
- **Fix.** The restore reads the revocations back. If one is earlier than the backup's, it restores the arenas and fails, as for
  damaged revocations. A repetition with a correct clock raises the time; until then the token can work.
- **Rejected.** Storing the later time: a wrong one would lock out its subject, possibly `admin`, and revocations only grow.
- **Test.** Now `test_revocation_beyond_the_gateways_clock_keeps_its_time` and `test_lowered_revocation_time_restores_no_arena`.
- **Cost.** One request. A revocation from a clock that was ahead makes restores exit with 1 until that time.

A [later fix](bug-failed-restore-accepts-revoked-token.md) replaced this one and its test.
