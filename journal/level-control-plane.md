# A control plane whose cost per node is level

**Problem.** Links grew as 0.37 N², and every map and every new link carried all nodes' loads. 200 idle nodes on 8 cores did not
converge: slow links became tunnels, each new link got the whole map, and obsolete maps queued behind each other.

**Roofline.** An idle node needs three links to the controller's hosts, four reports and one small map per second: about 4 KB/s.
A sequencer also needs 40 heartbeats a second with each node that shares a log with it.

## Design

Up to 64 nodes nothing changes, because a full mesh saves a dial on each first use. Above, the map is *sparse*.

- **Deltas apply to the link's last map,** and are decoded before maps are ordered. The first draft applied them to the node's newest
  map and requested a whole one on a mismatch. After a rollback of all disks a term and sequence recur, so a delta could have matched
  the wrong base.
- **Loads have a budget.** The draft published a load whenever it crossed a tenth of its capacity, so noise on 1,000 busy nodes would
  have made each delta a whole map. Now 16 entries per map are chosen by change and age. Commands that judge the cluster fetch all loads.
- **Leases, not reference counts.** A role repeats `use_partition` in each report, so no release can be forgotten. Both ends must call a
  link unused before it closes.
- **Witnesses.** A sequencer without any link to a router cannot tell that it is cut off, so it keeps three of each role.

## Measurements

100 idle nodes (12, 35, 45, 8) on five shared cores, one run each, with `bench/node_count.py`. The two changes were not measured apart.

| | Before | After |
|---|---|---|
| Links per node, mean | 74 | 14 |
| Links of a router, a simulator, a sequencer, at most | 91, 57, 99 | 7, 14, 40 |
| Traffic | 6.3 MB/s | 1.5 MB/s |
| The controller's leader | 2.4 MB/s | 0.36 MB/s |
| Cores | 1.84 | 1.24 |

On the same cores, with the two fixes of the next section:

| Nodes | Start until `wait` ends | Idle cores | Memory | Most links: router, simulator, sequencer | Most KB/s, likewise |
|---|---|---|---|---|---|
| 100, before the fixes | 9 s | 1.2 | 2.0 GiB | 7, 14, 40 | 4, 5, 31 |
| 200, with the first fix | 24 s | 2.4 | 4.2 GiB | 7, 15, 41 | 5, 5, 40 |
| 300 | 39 s | 3.7 | 6.4 GiB | 7, 15, 50 | 4, 5, 49 |

The 200 nodes were redundant 2.3 s after a zone's freeze of 3 s, and 2.5 s after a kill of the controller's leader, at 2.2 and 2.8 times the
idle traffic. Half of the idle cores are the sequencers'.

## What failed

300 nodes on those five cores did not start within 120 s, and logged 37,000 relayed link ends in 30 s despite a budget of tunnels. On an
overloaded host a direct handshake takes several scheduling delays and an indirect probe only one, so every dial looked like a cut, and
tunnel and direct link then replaced each other. Now no tunnel opens once the peer's hello has arrived, and the grace period grows with the
indirect probe's round trip.

With that fix, 1,000 nodes still saturated 32 cores and did not start within 120 s. There is no profile of that run. By the code, each
election caused a map, up to ten a second, and a router's work for each was quadratic in the nodes. The second fix spaces maps by 0.5 ms per
node and makes that work linear. 1,000 nodes were not run again.

## Idle nodes and the start

A profile of 200 idle nodes showed no hot function: the cost was wake-ups, at 60 to 80 us each. A sequencer sent 950 messages a second, nearly all
heartbeats, and a router woke 90 times for link checks, the stall meter and probes. That extrapolates to 15 cores at 1,000 nodes. In a sparse cluster now:

- **Two sequencers that exchange no ticks are idle.** Each batch says so, and the receiver picks its timeout from that, so the two ends never
  disagree. A frozen leader of idle partitions is replaced after 1 s instead of 175 ms; one with live arenas as before.
- **A node without data on any link is idle.** It checks its links and samples stalls a fifth as often, and probes and reports half as often.
  Before, a stall made the meter wake four times as often, which added to the overload that caused it.
- **The first partitions skip the rebuild of their homes,** which was 3 requests for each pair of partitions, two of them logged: 657,000 at this size.
  That needs all of them in one batch, so the controller waits for a gap in the registrations, and `up` starts its hosts after 64 other nodes.

200 nodes (24, 70, 90, 16) on six cores that builds shared, two alternating runs each:

| | Idle cores | Of those, sequencers | Start until `wait` ends | CPU time of the start |
|---|---|---|---|---|
| Before | 2.74, 2.91 | 1.23, 1.40 | 33, 17 s | 104, 61 s |
| Now, without idle heartbeats and with the homes' rebuild | 1.44, 1.70 | 0.69, 0.84 | 9.7, 9.2 s | 20, 16 s |
| Now | 0.92, 1.14 | 0.34, 0.46 | 7.5, 8.0 s | 13, 15 s |

The other changes were not measured apart. One of them is elsewhere: each process used to parse the system's CA bundle at its start.
400 nodes on those cores were ready after 56 s and 240 s of CPU time while their partitions came in several batches, and after 13 s and 41 s with one.

Two more runs of 1,000 nodes failed, on a machine whose other work took over half of the cores. Each showed a loop in which slowness added load:

| Loop | Change |
|---|---|
| The controller's leader got one node's share of the CPU, its links timed out after 2 s, and each new link got a whole map | Links without data time out after 6 s. A late leader judges no node's liveness. `up` runs the other nodes at a lower priority |
| 468 pending partitions never had leaders at the same moment, and 6,951 creations were repeated | The timeouts, and the time for which a leader counts, grow with the number of pending partitions |
| Each registration shifted the ring, and so every node's witnesses | No witnesses before the first partitions |

Starting the hosts later in `up` changed nothing at first: at their higher priority they overtook the nodes before them. It now waits for those nodes' logs.

## A thousand nodes

One run of `bench/node_count.py 120,350,450,80` at 0b0106c2 on an idle machine, and one of 100 nodes (12, 35, 45, 8) on six shared cores:

| | 100 nodes | 1,000 nodes | Target |
|---|---|---|---|
| Start until `wait` ends | 7.1 s | 12.4 s | 60 s |
| Idle | 0.49 cores, 1.8 GiB | 5.41 cores, 20.6 GiB | 10 cores, 30 GiB |
| Most links: gateway, router, sequencer, simulator | 8, 7, 32, 13 | 8, 7, 34, 15 | At most doubled |
| Most kB/s, likewise | 3.2, 3.2, 12.9, 3.5 | 3.3, 3.3, 14.1, 3.7 | At most doubled |
| A revocation at all gateways; at all nodes, at most | 0.33 s; 0.62 s | 0.8 s; 1.77 s | 2 s |
| Recovery: a zone frozen for 3 s, half of the cores, the controller's leader killed | | 2.5, 1.8, 4.6 s | 10 s |
| Their traffic by the idle rate, mean | | 2.6, 1.7, 2.8 | 3 |
| The same in the busiest second | | **4.4, 3.7, 7.0** | 3 |
| 50 classes, student p99 | | **258 ms**, at as few as 39 ticks/s | 33 ms |

The faults ran without classes. The peaks were not attributed; a new leader of the controller sends every node a whole map, and each poll of `wait` fetches one.

The classes' delay is in the commit (p50 18 ms, p99 254 ms), and its cause was not isolated. The first suspect is the one disk: 50 classes in separate
partitions need up to 9,000 syncs a second from 117 processes. The lower priority that `up` gives those processes was not ruled out either.

## Not built

Arenas do not move between partitions. A home that is added later still reads every partition. Every sequencer exchanges heartbeats with the controller's hosts.
