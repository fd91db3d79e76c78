# Revocation, the roster and teacher actions

Options were compared on paper; only the chosen ones were built, and none was timed.

## Where revocations live

| Option | Objection |
|---|---|
| Routers ask the leader on each subscription | A round trip per viewer in a reconnect surge |
| Short tokens that clients refresh | Every client must refresh, and a removal waits for expiry |
| All revocations in the cluster map | The map goes to every node twice a second, and would grow with every class |
| Per arena in its record, per account in the controller (chosen) | Two stores |

An arena's revocations ride on what exists: the inspection that precedes each HTTP request, the log
record that opens a session, and the answer to a router's watch. A subscription costs two hashes and
a few map lookups, and open views are checked in the sweep that already checks expiry. Account
revocations could not go into every arena partition, because partitions are added later.

Routers get the valid link ids and the highest id, not the revoked ids. A revoked link can then be
dropped from the record, so that creating and revoking links cannot fill it.

## Identities per link

A limit at join would need a log write per spectator, and a limit per address would throttle a
class. The limit applies when a subject first opens a session, which is logged anyway and is the
point where it gains a rover, a quota and a rate limit. A student can still use up the link's 100
participants, and 50 full quotas fill an arena; the teacher then revokes the link with
`remove_objects`.

## Roster

Routers could push presence to leaders, but 50,000 moving viewers would then load the sequencers
while nobody looks. The leader asks the watching routers per request. A router cannot see a sleeping
laptop until its socket buffer fills, so `live` also needs a recent probe; clients send one every 5 s.
Delay inside the network is invisible to the router, so a client may show stale while the roster
shows live.

## Teacher actions over HTTP

A gateway could open a session like a client, but removing a student must revoke the identity and
remove the rover atomically. One control record does both, by scheduling the command for the next
tick. The price is that the response cannot carry the world's result, which is only in frames.

A 202 for a declined `step` was a wrong answer, so the gateway now replays the tick from the newest checkpoint,
which the sequencer keeps within about a second of computation. Subscribing to a router would have needed a
view client inside the gateway. The first version replayed the committed tick; that tick may be the one that
crashes simulators, and would then crash the gateway, so it waits for verification. `GET .../controls` uses the
same replay, because adding the permissions to frames would change the view hash for a teacher's menu.

## Failing closed

A gateway or router accepted tokens before its first map, when it knew no account revocation. It now answers
`unavailable`. That costs no availability: every sequencer passes on its map, and a node that reaches no
sequencer can serve nothing. A router was suspected of serving an arena before its leader's revocations, but it
learns the replicas from the same message. The real gap was smaller: the first viewer on an event loop got the
ring before the sweep that closed it. Revocations are now applied before the frames of their batch.

## Review of node TLS

Reading tls.cpp and certificate.cpp found no flaw in chain or name checks. `trusted_network` allowed
plain traffic on any address, and was removed from `[cluster]` and `[client]`. Two gaps remain: an
open link outlives the removal of its CA, and a certificate names no role, so a gateway's key can
register as another role under the gateway's id. libjwt may leave entries in OpenSSL's per-thread error
queue, which `SSL_get_error` would blame on a healthy connection, so verification clears it.
