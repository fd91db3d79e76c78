# Neighborhoods

## Problem

The first run of one eighth of `full_scale.json` on separate machines (commit b6d5b5a; 3 sequencers
with 2 cores, 3 simulators, 5 hosts with a gateway, routers and generators) had a student p99 of 55 ms
even without spectators. The sequencer processes used 0.4 cores each, yet their hosts were 80% busy.
The rest was the tunnel between hosts: about 1.1 cores for 8,000 packets per second, or over 100 us
per packet. A physical network costs a tenth of that, but the count is the same.

Counting packets for the full load showed two terms that grow with the square of the cluster. Arenas
were scattered over nodes by independent hashes and loads, so in every phase:

| Path | Writes per second, 64 routers and gateways, 12 simulators, 12 phases |
|---|---|
| Every simulator to every router | 12 x 64 x 720 = 553,000, capped by the 360,000 frames: no batching at all |
| Every leader to every gateway, and back | Nearly one write per command, 540,000 |

These are calculated; I did not run the full load without the change.

## Options

| Option | Verdict |
|---|---|
| Fewer phases | Divides the term, but it stays quadratic, and 12 phases are 1.3 ms faster than 4 on one machine. |
| Hash the partition instead of the arena | With 4 partitions per router, random hashing leaves the fullest router with over twice the mean. |
| Fixed cells of nodes and partitions | Counts rarely divide: 5 groups of partitions in 4 cells double one cell's load. Adding a node reshuffles the cells. |
| A sliding window on a ring | Chosen. |

Arenas, in order of partition, and the nodes of each role are spaced evenly on one ring. An arena
prefers the nodes within a window of four partitions or four nodes, whichever is wider. Zones alternate
along the ring, so every window has all of them. It is a preference only: health, zone and a clearly
higher load override it, and with four nodes or fewer it has no effect.

My first version gave each partition an equal arc. New sequencers bring new, empty partitions, which
would have left the routers on their arcs idle. Arcs are now weighted by the number of arenas.

## Result

| Load | Simulators, routers | Packets per second per simulator, in and out |
|---|---|---|
| 1/4 of `full_scale`, 4 phases, one neighborhood | 3, 14 | 8,100 to 8,800 |
| All of it, 12 phases | 10, 70 | 14,500 to 18,600 |

Without neighborhoods the second row would be about 36,000 frames per simulator, each in its own
packet, and as many acknowledgements again at worst.

The generators had to run beside the routers, so the benchmark places classes on hosts with the same
function. The gateways' own choice of routers was therefore not what ran at this size.
