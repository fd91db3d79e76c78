# An eighth, a half and all of the load on separate machines

> This entry describes code that was not merged. Its figures, names and fixes do not apply to any release.

## Problem

Loopback hides what a hop and a packet cost. The student loops, the standby, early stepping and several sequencers per
host were each chosen on one machine or nine. This entry compares them with 0.1.0 at scale.

## Method

`full_scale.json` without its faults, scaled by the number of arenas, with client TLS and mutual TLS. 25 s were measured after
20 to 40 s of warm-up (50 and 30 s at the full load). Hosts have 8 virtual cores, and a sequencer's 4 below the full load. They
are linked by tunnels that run in user space on those cores. Each edge host has a gateway, a generator and two routers of two loops; 0.1.0 has one
router of four, since it needs no standby. A third of the edge hosts serve only the large audiences. Each version ran its own generator.

Beside each run, every host sent a UDP probe to the next one 20 times a second, and read its stolen CPU time. The probe is a
Python loop, so it includes two waits for a core, as every message between nodes does.

## Runs

Each block is one set of hosts, in the order of the runs. Pairs are busy arenas / classrooms, in ms. No run had a violation.

| Load, hosts | Version | Student p99 | Spectator p99 | Cores: edge, sequencers, simulators | UDP p99, range over hosts or median | Stolen cores |
|---|---|---|---|---|---|---|
| 1/8, 18 | c174df9 | not recorded / 66 | not recorded / 106 | | | |
| | 0.1.0 | 42 / 40 | 116 / 78 | 22.3, 1.4, 5.1 | 6-18 | 4 |
| 1/8, 18 | bf77c8b | 34 / 58 | 105 / 102 | 18.3, 1.3, 5.0 | 5-24 | 7 |
| | 0.1.0 | 37 / 53 | 97 / 110 | 22.8, 1.4, 4.5 | 4-23 | 7 |
| | bf77c8b | 44 / 42 | 107 / 99 | 18.2, 1.1, 4.7 | 5-42 | 7 |
| 1/2, 63 | ab068d4 | 257 / 93 | 690 / 98 | 69.6, 5.8, 18.8 | 15 | 19 |
| | The same without early stepping | 62 / 76 | 175 / 94 | 67.7, 5.3, 17.7 | 12 | 13 |
| | 0.1.0 | 84 / 71 | 4,571 / 145 | 87.7, 6.0, 17.3 | 26 | 16 |
| | Without early stepping | 81 / 79 | 391 / 103 | 71.3, 5.5, 18.4 | 15 | 22 |
| | ab068d4 | 49 / 76 | 407 / 104 | 71.1, 5.9, 22.4 | 17 | 22 |
| | Without early stepping, one router per host and no standby | 63 / 62 | 3,957 / 99 | 64.8, 5.2, 17.6 | 20 | 18 |
| All, 123 | 9a734bc | 124 / 102 | 264 / 122 | 135.6, 14.2, 55.2 | 24 | 54 |

## Findings

- The edge takes a fifth fewer cores than 0.1.0's, and the student p99 is no better. At half of the load one host in ten has a
  bare round trip with a p99 of 29 to 55 ms or more, and a command crosses the network six times. These hosts cannot show 33 ms. The
  generators and tunnels use 60% of their busy time.
- The standby still has a price here. Without it, the classrooms' p99 was 62 instead of 76 to 79 ms, and the edge took 3 to 6 cores
  fewer. That is one run, and it also halves the number of routers. Both of a student's routers were on one host, so the standby
  could gain nothing.
- Early stepping slowed the commits, and now stays off under such a load. The full run had
  it on, and preceded the limit on the simulator loop's batches. Its simulators' loops were late by 14 ms
  at p99, against 3 to 5 ms at half of the load.
- `report` took 18 s for the full load's 33 million commands. At half of the load it took 6 to 7 s, and 0.1.0's 30 s.

## Four sequencers per host failed

The first full run had 24 sequencers on 6 hosts. Their processes took only 2.5 of 8 cores, but each host's tunnel is one thread, which
was saturated and dropped packets: bare round trips took 150 to 240 ms at p50. Arenas fell to 2 ticks/s, and 14 million commands were refused.
Nothing was lost or forked. I had sized those hosts by cores and not by packets.

The product made it worse. Peers took the delay for a cut, and one host's sequencers logged 20,000 links that moved to a relay, each of which
is more traffic for another sequencer. Relaying should back off when every path to a host is slow; that is not built. With one sequencer
on each of 24 hosts, the same binary refused nothing. So several sequencers per host are shown to help only on loopback.
