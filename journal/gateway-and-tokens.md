# Gateway, tokens and WebSocket parsing

## Token algorithm

50,000 displaced viewers present a token within five seconds, on routers that also serve live ticks.
HS256 through libjwt measured 8.8 us to verify and 7.7 us to sign (50,000 repetitions of a 212-byte
token), so the surge costs 0.44 core-seconds.

ES256 would let routers hold only a public key. I did not measure it. libjwt 1.10 takes the key as
PEM text on every call, gateways must sign on every join anyway, and ECDSA signatures are random, which
would make seeded simulations irreproducible. The cost of HS256 is that every gateway and router
holds a key that can mint an admin token. Debian's libjwt has the constant-time comparison of
CVE-2024-25189 from 1.10.2-1+deb12u1.

## Authorization

Each endpoint is a row of one table with a minimum role and a scope, and the dispatcher checks both
before any endpoint code runs. The check also runs when only the header has arrived, so an anonymous
client cannot make a gateway buffer a scene. Ownership is the one fact that a token lacks; the
dispatcher gets it from the partition leader. That costs a round trip per request, joins included,
and means that nobody joins an arena while it has no quorum. Connected clients keep their URLs and
are unaffected. A cache would avoid both, at the price of joining deleted arenas.

## Floods

The sequencer enforces 30 commands/s per identity, but only after the gateway has parsed and forwarded
each command. Closing a flooding connection would leave its commands without an outcome. Instead,
beyond 200 messages/s the gateway refuses commands itself and stops reading that socket until its
next 250 ms check. The receive buffer bounds what one read can deliver. Every command still gets an
outcome, and TCP slows the sender.

Measured on `tickarena up` with a Node client that sent as fast as it could for 5 s (machine load
average about 50): it got 268 acknowledgements and 76,604 refusals, the gateway went from 0.013 to
0.021 cores and grew by 1 MiB, and another client's probe round trip did not move (p50 0.52 ms before,
0.47 ms during). In the same run a join on a new connection cost the gateway 117 us, and 6,000
connections with unfinished 7 KB headers left 4,000 open, at 51 MiB, while joins still succeeded.

A refusal from the gateway is final only if it never forwarded that sequence. So a repeated sequence
is a protocol violation that ends the connection, and is checked before the payload.

## Router selection

Load reports are most of a second old, and a surge is over by then, so "least loaded" would send all
of it to one router. Gateways instead rank routers by a rendezvous hash of the arena, and choose at
random among the first `1 + sqrt(audience / 128)`. The audience is the larger of the reported viewers
and the gateway's own recent joins. A class stays on one router; 20,000 viewers use up to 13. The
square root is a judgement, not a measurement: it lets the 300 students of a busy arena use two
routers without giving a large audience every router in the cluster. Reported load only moves an
overloaded router to the end.

## WebSocket frames

Beast's WebSocket stream owns its socket and frames each message per connection, so it fits neither
the simulation nor a ring of pre-framed bytes. libwslay has no I/O, but as far as I know its context
embeds 4 KB buffers, above the 2 KB budget of a viewer; I did not try it. The frame codec is
therefore about 130 lines here. Beast still parses and serializes HTTP, including the handshake.

The codec is tested with a table of RFC 6455 violations, and was checked by hand against Node's `ws`
(fragments, ping, close; plain and TLS). The Autobahn suite was not run.
