# HAProxy connects to frozen gateways as backups

**Found by.** An independent review.

**How it showed.** With two gateways frozen and one without a map, 8 of 24 requests took 6 s and 9 got HAProxy's 503 after 8 s.
Before 552f873, all were answered at once.

**Cause.** The `backup` servers have `no-check`.

**Fix.** They track the servers of a second backend, `liveness`, which are checked with `/healthz`.

**Test.** `test_frozen_gateway_gets_no_requests_as_a_backup`.

**Cost:** a second health check per gateway and second. An installed haproxy.cfg needs the new backend. A gateway that has just
frozen still gets requests until two checks have failed.
