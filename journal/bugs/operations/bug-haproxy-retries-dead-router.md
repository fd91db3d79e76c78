# HAProxy held each attempt at a dead router for 3 s

**Found by.** A second independent test of the clients.

**How it showed.** With two of three routers killed, a spectator had no tick for 3.8 s, against 1.1 s without the
retries.

**Cause.** The generated file kept HAProxy's three connection retries, 1 s apart, on backends with one server.

**Fix.** Only the gateways' backend retries.

**Test.** `HaproxyTest.test_dead_router_is_not_retried`.

**Cost.** An installed haproxy.cfg needs the same two lines.
