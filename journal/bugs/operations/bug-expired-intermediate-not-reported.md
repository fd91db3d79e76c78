# `wait` missed an expired intermediate CA

**Found by.** An independent test of the operator's tools.

**How it showed.** The intermediate CA in `node.tls_certificate_file` expired. `wait` succeeded, and a restarted sequencer refused
to start.

**Cause.** Since 7d3c9cd, only the first certificate of that file counted.

**Fix.** The same as for [an expired CA beside a valid one](bug-expired-ca-beside-successor.md).

**Test.** `test_expired_intermediate_is_reported`.

**Cost:** none.
