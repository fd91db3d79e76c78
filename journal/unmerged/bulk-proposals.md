# Bystanders of bulk work

> This entry describes code that was not merged. Its figures, names and fixes do not apply to any release.

## Large creations

Twelve clients created 1,500 arenas of 4,600 bodies beside 20 running classes, on 8 CPUs. The creations took
3.5 s. In that time each sequencer wrote over 200 MB of WAL, zero-filled as much, and compressed and wrote 124 MB
of blobs, all on one disk.

A leader now proposes scenes and uploaded blobs at 8 MiB/s, in one FIFO queue per node, while its node logs
ticks. Callers wait, which also paces the gateways' scene generation. A bucket per partition would have let
twelve bursts coincide, and a shared bucket would have starved the partitions that are polled last.

| | Creation | Student p99 over 15 s, ms | Commit p99, ms |
|---|---|---|---|
| Unpaced | 3.4, 3.6 s | 39.3, 36.7 | 14.7, 12.9 |
| Paced | 7.2, 7.1 s | 20.2, 20.9 | 3.7, 4.2 |

The price is that an import or a restore beside running classes gets 8 MiB/s per leader.

The entries of API requests also counted as commits that were late by the host's uptime, because they have no
deadline. Admission and the slow-node verdict read that histogram.

## Snapshots

Partitions with equal loads reach the snapshot threshold together, and were started 5 ms apart. They are now
spaced by their size at 64 MiB/s, and a tail is copied twice instead of four times. With `tickarena-bench
sequencer --arenas 1000 --duration-s 22`, the commit p99 went from 7.1 and 5.9 ms to 4.8 and 4.0 ms, in alternating
runs. I did not separate the two changes.

## Classes that start together

500 arenas lost their student and 500 others woke within 5 s, beside 30 classes, on 16 CPUs. I expected stalls
from replica placement and from the segments of hibernating arenas, and found none: the slowest commit took
11.7 ms, and the running classes' p99 was 22.4 ms. Later runs gave 20.2 and 20.5 ms, against 19.5 ms before any of
this work. Two more, during which the host took a sixth of the CPU time, gave 35 and 128 ms.
