# Node authentication

## Problem

A link began with a hello that named a cluster id and a node id, and both were believed. Anyone who
reached a peer port could vote in a log, feed frames to a router, or send `force-recovery`. The only
protection was `cluster.trusted_network`, a declaration.

## Decisions

**TLS sits below `Environment`; the identity check sits above it.** The runtime already had TLS for
clients, so links only gained a stream option and `get_peer_name()`. OpenSSL checks the chain, and
`PeerNetwork` compares the name with the hello. The listener cannot do both in the handshake, because
it learns the claimed id only afterwards. The price: simulation has no certificates, so only tests on
real processes cover this code.

**A certificate names a node id, not a host.** Hosts run several nodes and addresses change, while
quorums count ids. With host names, a gateway's key could have voted as the sequencer beside it.

**The operator borrows the sequencer's key.** Options, compared on paper only:

| Option | Objection |
|---|---|
| Any certificate of the cluster | The key of a gateway, the most exposed node, could force a recovery |
| A separate operator certificate | One more secret, which has to be found during an outage |
| The target's own certificate (chosen) | `tickarena log` must run where that key is |

Whoever reads a sequencer's key can already act as that sequencer, so this grants nothing new. The
check needs two halves: an operator id must present the target's certificate, and the operator channel
must refuse ordinary ids. With only the first, a simulator could send the request under its own id.

**Clients get a self-signed leaf, not one from the cluster's CA.** A browser told to trust that CA
would accept its signature for any site.

**A node checks its own certificate** at start and on SIGHUP, with its peers' rules. Otherwise a copied
wrong file shows up only as refusals in other nodes' logs, and a bad reload would cut the node off at
some later reconnect.

**Peer handshakes have a reserve of 128.** They share the event loop's limit of 512 with client
handshakes, so by reading the code a reconnect surge could have kept a gateway or router from accepting
a link. This was not reproduced or tested.

## Cost

`hot_commands.json`, alternating, on a shared 32-core machine. All twelve runs passed.

| Load average | Node cores, plain / TLS | Commit p50 ms | Student p99 ms |
|---|---|---|---|
| 46 / 44 | 1.77 / 1.85 | 1.76 / 1.65 | 47.2 / 35.1 |
| 39 / 32 | 1.78 / 2.19 | 1.23 / 1.52 | 28.7 / 23.5 |
| 29 / 25 | 1.99 / 2.07 | 1.44 / 1.41 | 24.5 / 24.0 |
| 14 / 15 | 2.06 / 2.07 | 1.30 / 1.32 | 21.0 / 24.6 |
| 10 / 10 | 2.03 / 2.04 | 1.38 / 1.43 | 21.2 / 20.9 |
| 13 / 12 | 2.08 / 2.15 | 1.36 / 1.45 | 21.1 / 21.6 |

The first three pairs mislead: TLS always ran second while the machine's load fell, so it looked both
faster and up to 23% more expensive. The last three ran TLS first at a steady load: 0.4 to 3% more CPU
in all, 6 to 10% more in the sequencers, and 0.02 to 0.08 ms per commit. The one p99 of 24.6 ms is
unexplained. Workloads with thousands of arenas, whose links carry far more bytes, were not measured.

## What running the procedures showed

The procedures of docs/operations.md ran on a cluster from `init`, with `smoke.json` extended to 75 s
as load: CA replacement, a rolling restart of all twelve nodes, a wiped sequencer, a fence and a full
tmpfs. All 50,425 commands were acknowledged, with no violation. The lost majority ran afterwards,
without load. Sequencers recovered in 0.5 to 0.9 s from these small logs. The worst student latency
was 115 ms and the worst spectator latency 1.0 s, at a load average near 70, so a gap below 100 ms
during a rolling restart is not shown.

- The draft said that a full disk makes a sequencer resign. It did not: WAL segments are allocated
  ahead, so history blobs failed first and the node only became degraded.
- The draft said that a stopped simulator's replicas move. With three simulators there is no spare, and
  `arena show` kept listing the stopped one.
- With a separate certificate on each host, `arena pause --config` failed its handshake with another
  host's router before it succeeded, because it trusts only its gateway's chain file.

## Not done

Revocation of certificates, a warning before expiry, and roles in certificates.
