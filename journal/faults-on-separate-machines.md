# Faults on separate machines

## Why

The simulation's disk and network are models. Only real machines show whether the runtime's syncs
reach the disk, and how links behave when a host vanishes without closing them.

## Set-up

Commit a5c6277, ten virtual machines with a round trip of about 2.6 ms through tunnels: 4 sequencers
(2 cores each), 3 simulators (2 cores), 2 hosts with a gateway and a router (4 cores), and one
generator (8 cores). `tickarena-bench run --url` ran the arena groups of `failover.json` for 200 s,
with 60 classrooms, 200 spectators in the busy arena and a new seed.

| At | Fault |
|---|---|
| 15 s | Power loss of one sequencer, dropping unsynced writes; back after 4 s |
| 28 s | One sequencer and one simulator cut off for 6 s |
| 40 s | Every sequencer cut off from the others for 4 s |
| 50 s | One-way partition of a sequencer, a gateway and a router for 5 s |
| 60 s | One sequencer's disk limited to 20 operations per second for 12 s |
| 80 s | Power loss of all nine servers within 1.1 s; back after 5 s |
| 100 s | One sequencer destroyed; an empty replacement with its id starts 70 s later |

## Result

No violation in 2,912,543 commands (2,797,692 acknowledged, the rest refused, none unresolved), 17.1
million frames, 1.87 million view hashes and 721,070 replayed ticks. The controller moved the destroyed
member's partitions to the other three sequencers 60 s after the loss, and back when the replacement
was healthy. The cluster ended ready.

## What was not as expected

Latency in that run means little. Without any fault, the same load gave a student p50 of 31 ms and a
p99 of 1.9 s, although commit p99 was 6 ms and the generator was on time. About 1,500 viewers at 60
packets per second all entered one host. With 110 clients on the same cluster, student p99 was
29.6 ms (wait and transit 22.2, commit 6.3, acknowledgement to view 5.8). The generator host had
retransmitted 85,000 segments by then, so the tunnel's packet rate is the likely limit; this was not
isolated further. Larger runs need generators beside the routers.

## Ten minutes without a fault

Commit a32574f on nine machines, with ext4 disks: 101 arenas, 250 students at 30 commands/s, 610 s.
All 13 partitions stayed in term 1, and all 4,557,891 commands were acknowledged. Student p99 was
33.9 ms in the busy arena (4,600 bodies, 150 students) and 31.1 ms in the others; commit p99 6.0 ms,
maximum 68 ms. The same test on one shared development machine had elections whenever its disk
stalled for more than a second, which is the intended response.

## Five members, without demotion

At 1dfa12e, five hosts of 4 cores ran all roles with `init --replication-factor 5`, and a sixth ran 24 classes of
12 students for 75 s. In turn: two hosts lost power; a third's processes were killed and restarted; the first two
returned with empty disks; two hosts were cut off for 7 s; all five lost power. Power loss dropped unsynced writes.
Of 171,441 commands, 147,737 were acknowledged and the rest refused. There was no violation, and the cluster
ended fully redundant. One run.

The third host's restart paused the arenas for 8 s, until another host returned. I took that for a fault of the
restart marker, but it was my setup: `RUNTIME_DIRECTORY` was on a disk, and a node refuses a marker that could
outlive a reboot. The same schedule on one machine stays paused with such a directory, and resumes with a tmpfs.
