# HAProxy connects to frozen gateways as backups

**Found by.** An independent review.

**How it showed.** With two gateways frozen and one without a map, 8 of 24 requests took 6 s and 9 got HAProxy's 503 after 8 s.
Before 552f873, all were answered at once.

**Cause.** The `backup` servers have `no-check`.

**Fix.** They track the servers of a second backend, `liveness`, which are checked with `/healthz`.

**Failed attempt.** With the default of two failed checks, a stall of all gateways for 6 s made HAProxy refuse 62 of 89 requests,
as an independent review showed. With eight, it refuses none.

**Tests.** `test_frozen_gateway_gets_no_requests_as_a_backup` and `test_backups_remain_while_all_gateways_stall_briefly`.

**Cost:** a second health check per gateway and second. An installed haproxy.cfg needs the new backend. A frozen gateway remains a
backup for about 16 s. If all stall for longer, HAProxy answers 503 at once; before that, a request gets 503 after four connection
timeouts of 2 s.
