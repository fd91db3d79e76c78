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

## Not built

Arenas do not move between partitions, and a controller member is replaced only under its own id. A new home partition still scans
every partition, which is quadratic when a cluster is created. Every sequencer exchanges heartbeats with the controller's hosts.
