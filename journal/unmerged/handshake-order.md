# Who goes first in a handshake backlog

> This entry describes code that was not merged. Its figures, names and fixes do not apply to any release.

## Problem

A server learns a client's role from its token, after the TLS handshake. So students waited with spectators in the kernel's backlog, first at
a gateway and then at a router. While 10,000 spectators connected within a second, a student's join took 1.6 s at p99.

## Options

| Option | Verdict |
|---|---|
| A second port for students | Exact at routers, but a gateway's link is the same for everyone. It also needs new configuration, and fails on port 443 |
| A mark in the ClientHello | A browser lets a page choose only the host name |
| Round robin over client addresses | It would favor the benchmark, whose spectators share a few addresses. In reality the students share one, and spectators do not |
| Addresses from which a student has authenticated go first | Chosen. It suits a school, a reconnect and a standby, and needs nothing from clients |

The kernel's backlog cannot be reordered, so a loop empties it into an `AcceptQueue`. That stops at seven eighths of the open file limit.

A class from a new address would still wait for the whole backlog. So every third turn of the other connections goes to the newest. Once one
student is through, the classmates who wait move to the front.

## Results

Half of `join_surge.json`, with its 10,000 spectators within 1 s, `--tls`, on 16 saturated CPUs. 300 students arrive over 3 s.

| | Students' join p50, ms | p99, ms | Spectators' join p99, s |
|---|---|---|---|
| The kernel's order | 446 | 1,589 | 2.0 |
| Known addresses first, and every third turn to the newest | 100, 81, 71 | 545, 573, 466 | 2.7, 3.0, 3.0 |
| With handshake threads of their own | 31, 21, 27 | 490, 207, 328 | 2.4, 2.3, 2.1 |

I had expected the order to be enough. But the threads of public handshakes yield after each step, and in a surge they waited for a CPU
for 75% of the time in which they had work. Known addresses now have threads at the same niceness that do not yield.

## Limits

- A lone student from a new address waits as a spectator does.
- Behind a proxy all clients have its address, so they wait in order of arrival, as before.
