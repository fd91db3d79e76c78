# The restore check expected a revocation that followed the backup

- **Found by** a run of all suites on two cores.
- **Symptom.** The variant `maintenance` of tests/independent failed with "no refusal of revoked link in fault=restore".
- **Cause.** The test was wrong. Its record shows the link's revocation answered 0.76 s after the last backup had started, and a
  revocation outlasts only a restore from a later backup. The check of the gateways' joins already had that bound.
- **Fix.** After the restore, all endpoints are tried with the first and last revocation of each kind before the backup's start.
- **Test.** The variant itself.
- **Cost.** None: the product is unchanged.
