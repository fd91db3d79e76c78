# Failover without false elections

## Problem

Viewers may see a gap of 100 ms when a leader is killed and 250 ms when it freezes, yet a loaded
cluster must hold no election. Raft's single random timeout cannot do both: it has to exceed the
worst stall, and its random part has to exceed an election.

## Decisions

**Detect per node.** Any batch from a peer is its heartbeat, so a hundred idle partitions cost less
than twice the writes of one (`IdlePartitionsAddLittleTraffic`). A closed connection needs no
timeout.

**Order the candidates instead of randomizing.** All members know the desired voter list. The first
live one campaigns at once and the next 12.5 ms later. Members notice a silence at slightly
different times, so a refused pre-vote is repeated after 5 ms. Random timeouts with backoff remain
for a vote that stalls, as on slow disks.

**Stop the clock during a local stall.** Timeouts run on a clock that advances at most 50 ms between
two inputs. A node that resumes from SIGSTOP reads its sockets before it blames anyone, and no timer
needs a special case.

**Widen a timeout only when it proved wrong.** A peer that returns within 700 ms was slow, and gets
twice its silence for 20 s. A longer absence was a real failure and changes nothing; otherwise the
second freeze of a node would miss the target.

**175 ms** is the 250 ms target less an election (two syncs and four round trips), the wait for the
next tick deadline, and one step.

**Transfer between two ticks.** Draining the log by refusing proposals would refuse commands on
every planned move. At 60 Hz the log is drained most of the time, so the leader waits for such a
moment and refuses only if none comes within 175 ms.

## Measured

`sequencer_failover.json` three times, on a 32-core machine that other jobs kept at a load average
of 40 to 60. Longest gap between ticks at any viewer, in ms:

| Fault of the busiest sequencer | Gaps |
|---|---|
| Killed | 35, 44, 46, 64, 65, 68 |
| Killed, then restarted on an empty or old disk | 47, 55, 59, 88, 197, 1,367 |
| Frozen | 194, 195, 195, 198, 198, 505 |
| Cut off | 197, 198, 204 |

The gaps of 1,367 and 505 ms match stalls of the shared disk that two unrelated clusters recorded
too. I did not find the cause of the 197 ms. A killed process closes its sockets late in its exit
(88 ms after the signal in one loaded run), and the gap is what the timeout alone would give.

## Elections without a fault

None in ten simulated minutes. On the shared machine, three ten-minute runs had some, and each had a
real cause:

- On disk, the whole machine's disk stalled three times for over a second. All three nodes resigned,
  and elected again within 200 ms of its return. The first node back won every partition, and
  transfers restored the balance 3 s later.
- On tmpfs at a load average of up to 60, one process did not run for about 260 ms. Both peers saw it,
  its four partitions moved 4 ms later, and it blamed nobody when it resumed.

A cluster squeezed onto two busy cores, with more load than it could serve, timed out one node once
in 83 s.

A fourth run avoided both causes, on tmpfs and on four cores that builds did not use: no election in
604 s and 2.2 million commands, with a slowest commit of 111 ms. A clean ten minutes on a real disk has
not been shown.
