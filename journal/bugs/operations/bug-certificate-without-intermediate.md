# Every check accepted a certificate without its intermediate

**Found by.** An independent test of the installation.

**How it showed.** With certbot's `cert.pem` in place of `fullchain.pem`, `node --check`, `reload` and `status` succeeded, and the SDKs could not connect.

**Cause.** Nothing verified the chain. The command line trusts the node's own file.

**Fix.** A file lacks its issuer if it has one certificate, which is neither self-signed nor valid under the system's roots. The log, `--check` and `status` then warn.
If that certificate has a policy of the CA/Browser Forum, as those of public CAs must, `--check` and `reload` fail.

**Rejected.** Refusing every such file: a private root may have issued it directly, and the node cannot tell. Refusing the start: some browsers download the intermediate, so an upgrade
would stop a cluster that works for them.

The first fix took the extension Authority Information Access for the sign of a public CA. An independent test showed that it then refused the renewals of a private root.

**Cost.** The owner of a private root appends it to the file to end the warning.

**Test.** `test_missing_intermediate.py`.
