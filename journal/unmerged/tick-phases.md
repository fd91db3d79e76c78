# Tick phases, and the fixed cost of a tick

> This entry describes code that was not merged. Its figures, names and fixes do not apply to any release.

## Problem

Half of `class_period.json --tls` (50 arenas, 16,000 commands/s) took 0.93 sequencer cores: 1.3 ms
for each of the 720 entries per second. 65% of the samples were in the kernel, and 24% in
`finish_task_switch` alone. All figures are from 16 CPUs of a virtual machine whose other CPUs were
building, so counts are firmer than times.

## Roofline

| Per phase | Count | Cost |
|---|---|---|
| Event loop wake-ups: the deadline, two appends, three finished syncs, two acknowledgements | 8 | 0.3 ms |
| WAL thread wake-ups: the task, the write and the flush, on three members | 9 | 0.4 ms |
| Writes to followers, the leader, simulators and routers | 9 | 0.15 ms |

A wake-up costs 35 to 45 us here, with the cache misses after it. So twelve phases cost 0.6 cores before
any command, and a command costs about 3 us for all three members. Only fewer phases or fewer wake-ups
per phase change much.

## Phases per leader

Partitions used to have the phase `id % 12`. Partitions of one leader can share a phase, and then share
every packet, sync and wake-up; partitions of different leaders share only syncs.

| Phases per leader | Sequencer wake-ups per second | Sequencer cores | Simulator cores | Student p50 / p99, ms |
|---|---|---|---|---|
| 4 | 17,300 | 0.93 | 1.11 | 10.9 / 19.7 |
| 2 | 12,000 | 0.63 | 1.00 | 10.6 / 19.0 |
| 1 | 8,700 | 0.49 | 0.94 | 11.3 / 19.9 |

One run each. A phase cost the cluster 2 ms, routers included, and merging seemed to cost 0.5 ms of latency.
So I split a phase at 16 ms of estimated work: its replicas' step times, plus 10 us per student
("Let a leader's tick phases follow its load").

That was wrong within the hour. Simulators began to step small batches on their event loop, one arena
after another, and the same load gave, in two alternating runs:

| Phases per leader | Sequencer cores | Simulator cores | Student p50, ms | Student p99, ms |
|---|---|---|---|---|
| 4 | 1.11, 0.95 | 1.19, 1.13 | 11.2, 11.8 | 20.3, 21.6 |
| 2 | 0.71, 0.74 | 0.96, 1.04 | 11.8, 12.6 | 20.5, 22.7 |
| 1 | 0.56, 0.55 | 1.02, 1.03 | 13.5, 13.8 | 23.0, 24.1 |

Latency comes first, so the limit is 4 ms. Light clusters get the whole saving, this load gets two phases,
and the full `class_period` keeps four. Its targets of 21 ms and 1.8 cores conflict at this point.

A change of phase only shortens one period, so no command waits longer. Routers learn the new deadline
from the next acknowledgement.

Packing arenas into few active partitions was not built: an arena stays on its partition, and its load
is unknown when it is created.

## Fewer wake-ups per phase

| Option | Result |
|---|---|
| No 250 us delay of the leader's write | Kept. It served coinciding deadlines, which different leaders do not have. One timer less per phase; no difference in time above the noise |
| The leader writes only with its next write as a follower, or after 3 ms | A quarter fewer WAL wake-ups, but a commit then needs both followers. Commit p99 3.2 ms against 1.2, one run each. Rejected |
| Reading routers' links only at the deadline | Not built. It would also delay the clock probes from which routers compute that deadline |

A probe of the WAL's hand-off, with 8 KiB direct writes, 800 of each kind in turn:

| Write | Latency p50 | CPU time of the process | The loop is blocked, p50 / maximum |
|---|---|---|---|
| On a thread, `pwrite` and `fdatasync` | 595 us | 252 us | 23 / 92 us |
| On a thread, `RWF_DSYNC` | 554 us | 232 us | 20 / 530 us |
| Linux AIO from the loop, `RWF_DSYNC` | 438 us | 101 us | 66 / 572 us |
| On the loop | 426 us | 144 us | 425 / 3,468 us |

AIO looks best, but on this disk a kernel thread issues the flush, so most of the saving only leaves the
process's account. And `io_submit` updates the file's timestamp, which can wait for ext4's journal. A leader
with a stalled disk commits through its followers today; with AIO its loop could stall too. The thread stays.
