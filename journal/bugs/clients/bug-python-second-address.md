# Python never tried a router's second address

**Found by.** A second independent test of the clients.

**How it showed.** With IPv6 packets dropped, a client whose routers had both kinds of address stayed `connecting`.

**Cause.** asyncio tries addresses in sequence by default, and the core's timeout ended each attempt at the first.

**Fix.** The next address is tried after 250 ms.

**Test.** `tests/e2e/client_lifecycle.test.js`: "a router's second address is tried while the first is silent".

**Cost.** None.
