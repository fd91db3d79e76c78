# Large records in the log

## Problem

A node's partitions share one WAL and one link per peer, so a tick waits for every byte that precedes it. The record of an archived arena has up to 4 MiB
of programs, a scene 2 MiB, and an import's segment or checkpoint several. With three sequencers on one disk and four cores of a busy machine:

| Load | Other classes, before | After |
|---|---|---|
| 60 archived arenas of 4 MiB are opened at once | Tick gap of 2.1 s, `paused`, nodes declared silent | 78 ms; the idle cluster had 96 ms in that run |
| An import with one entry of 8 MiB | Longest acknowledgement 90 to 184 ms; epochs ended in 2 of 8 | 22 to 63 ms; none ended |

## Options

| Option | Result |
|---|---|
| Pace whole records | Kept for format 3 only. One entry of 8 MiB alone costs over 100 ms, so 4 MiB cannot stay within 50 |
| Each member reads the record from its own blob | Not built. Applying an entry would wait for a disk or a repair |
| Programs in blobs of their own | Not built. It needs a migration, and helps neither scenes nor imports |
| Split any large control record into parts, and pace those | Chosen |

A leader's node proposes 256 KiB per tick, divided equally among its partitions that have records, and a partition waits for its last part to be applied.
So the rate falls with a slow disk. The smallest record goes first. Parts do not interleave, so the replicated state needs only one buffer, which snapshots include.

A request takes this path only if it has over 1 KiB and the partition's uncommitted requests would exceed 256 KiB. An ordinary one thus gains no latency,
and a burst of program saves is paced too. A restore is exempt, since it is an operator's bulk transfer. Archival writes no large entry, but every member
serializes and writes the record, so it has a rate of its own.

## Cost

A leader's node takes at most 15 MiB/s of large records: a full arena loads in 0.3 s, and the 60 above took 11 s instead of 4. A record can wait about a second for
one that has begun.
