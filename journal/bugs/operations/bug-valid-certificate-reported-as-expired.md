# A valid node certificate was reported as expired

**Found by.** An independent review.

**How it showed.** A node's file had a valid certificate and an expired copy of the renewed CA. Its links opened, but `wait` failed.

**Cause.** The readiness check took the earliest expiry in the file.

**Fix.** It takes the expiry of the first certificate, which is the node's own.

**Test.** `test_expired_copy_of_the_ca_after_a_valid_certificate_is_ignored`.

Cost: `wait` does not report an expired intermediate CA; `CertificateExpiring` still fires for it.
