# A failed restore left its arenas open to revoked tokens

**Found by.** An independent test with stepped clocks. A reading of the restore found the second case.

**Symptom.** The restore exited with 1, but had restored the arenas without some revocations: those with a time beyond the gateway's
clock, or all of them if no list of revoked subjects was readable. The revocation of a token whose `iat` was up to 60 s ahead
had such a time with correct clocks too.

**Cause.** The gateway limited `revoked_at` to its clock, and the restore treated both errors as those of a single arena.

**Fix.** A restore sends `is_restored=true`, and the gateway then stores the backup's time. Every failure to read, store or read
back the revocations ends the restore before its first arena.

**Rejected.** Only failing earlier: one revocation from a clock that was a year ahead would make the backup unrestorable for a year.
Storing any time for every request: one given in milliseconds would lock its subject out permanently.

**Not changed.** A restore still sends eight revocations at a time. That delays the arenas, but opens none.

**Test.** `test_restored_revocations.py`; its four tests of this fix failed before it.
`test_revocation_beyond_the_gateways_clock_keeps_its_time` replaces one that required the arenas to be restored without the revocation.

**Cost.** A time from a clock that was ahead locks its subject out until then, as in the original cluster. A backup without an intact
list needs a `revocations.json` from elsewhere before it restores anything.
