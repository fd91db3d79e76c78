# Adding a node removed a renewed certificate from the proxy

**Found by.** An independent test of the operator's tools.

**Symptom.** After the yearly renewal of `tls.crt`, installing the files of `init --add` made HAProxy answer 503 to
everyone.

**Cause.** `tickarena-nodes.crt` was rebuilt from the output directory's old certificates.

**Fix.** The file only grows, and also gets the certificates that the running gateways and routers have installed.

**Test.** `RenewedCertificateTest`.

**Cost.** A certificate leaves the file only if the operator removes it there and in `hosts/`.

**Regression.** An independent test of this fix found that a PEM file with both certificate and key put the key into the
proxy's file. A node now sends only certificate blocks, which the same test checks.
