# HAProxy refused the nodes that were added to a cluster from 0.1.0

- **Found by** an independent test of the operator's tools.
- **Symptom.** The proxy marked a gateway from `init --add` as down for good, while `status` succeeded.
- **Cause.** The self-signed certificate of 0.1.0 has no key identifier. New ones had the same name, so OpenSSL took the old one for their issuer.
- **Fix.** New certificates have another common name. Key identifiers tell them from each other.
- **Test.** `HaproxyTest.test_certificate_is_trusted_beside_one_from_release_0_1_0`.
- **Cost:** none.
