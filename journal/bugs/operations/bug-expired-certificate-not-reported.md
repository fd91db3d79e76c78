# `wait` succeeded with expired node certificates

**Found by.** A tester of the operator's tools.

**How it showed.** After the expiry, `wait` allowed a rolling restart, and the restarted node could not rejoin.

**Cause.** Open links outlast their certificates, and only a metric showed the expiry.

**Fix.** A node reports a problem once its certificate, or every certificate in its CA file, has expired. An expired issuer
beside a valid CA in that file needed [a second fix](bug-expired-ca-beside-successor.md).

**Test.** `test_expired_certificates.py`.

Cost: `/readyz` of the metrics port fails on such a node, although it still serves.
