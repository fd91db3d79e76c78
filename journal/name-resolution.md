# Name resolution and dialing

## Problem

With the first name server of `resolv.conf` silent, glibc answers after 5 s. In 0.1.0 a restarted
sequencer then never rejoined:

- A link that is silent for 2 s is closed, and that included its lookup. The answer arrived 3 s after
  its stream was gone, and was discarded. The log said "the peer is silent".
- Asio runs an event loop's lookups on one thread, in order. Each peer added a 5 s lookup every 2 s, so
  the queue only grew.
- Only one address of a name was tried, and every link was bound to the node's own IPv4 address. A
  link to an IPv6 peer failed in `bind()`, which was reported like a refused connection: not at all.

Every test used literal IPv4 addresses, or `localhost` from `/etc/hosts`.

## Options

| Option | Verdict |
|---|---|
| A longer dial timeout | No value is right: glibc takes up to 5 s per server, attempt and search domain. The short timeout is also what reconnects a healed partition within 2 s, ahead of the kernel's SYN backoff |
| c-ares | Asynchronous, and it reports the time to live. But it bypasses NSS, so names from `myhostname`, mDNS or LDAP would resolve in every tool except this one. Not built |
| `getaddrinfo()` on a thread per name, with a cache | Chosen |

The first plan was to exempt the lookup from the link's timeout. That needs a second timeout in the
runtime and in the simulated network, and the same change in the HTTP and WebSocket clients. It proved
unnecessary: if the lookup outlives its caller and its answer is cached, every caller's next attempt
succeeds, whatever its timeout. Only `tickarena log`, which makes one attempt, resolves beforehand.

The cache belongs to the process and not to an event loop, because each loop of a router resolves the
listen address before it starts: 32 loops would wait 160 s. An old answer is served while it is
refreshed. After a peer moves, that costs one attempt at the old address.

The threads are detached. Joining them would make every command and every node's exit wait for a silent
name server.

## Tests

`tests/operations/test_addresses.py` runs clusters from `init` in private network and mount namespaces,
with name servers that the test can silence.
