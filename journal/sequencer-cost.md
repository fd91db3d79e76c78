# The sequencer's cost at 2,000 arenas

The budget is 120,000 ticks/s on three cores, with a commit p99 of 4 ms. All figures come from a
32-core machine that other builds and tests kept at a load average of 30 to 90.

## Snapshots blocked the event loop

History that is not yet in a segment is part of the snapshot, so that a snapshot does not force
2,000 small files to disk. I guessed 2 to 10 ms for serializing one partition. A scratch test with
167 live arenas and 3,000 ticks each measured much more:

| Partition | Size | In one call | In slices: longest slice | First tick during the snapshot |
|---|---|---|---|---|
| 167 live arenas | 16 MB | 39-45 ms | 0.35 ms | 0.6-1.1 ms |
| and 8,300 stored arenas | 23 MB | 95-96 ms | 0.87 ms | 0.7-1.1 ms |

Copy-on-write of whole arenas would not help: every live arena changes in the next tick, which would
then pay for the whole copy. But the large part, the tail, only grows. So a change copies the small
rest of the record and the tail's length, and a later slice reads the tail's prefix. Only cutting a
segment or deleting the arena forces an early read. The pieces are joined on a background thread.

## Protobuf reuse is shallow

The first profile of `school_day.json` had 35% of a sequencer's samples in libc, mostly `malloc` and
`free`, although entries were parsed into a reused message. `Clear()` keeps the elements of repeated
fields but frees singular nested messages and the member of a `oneof`. That meant allocations for
every command (`ProposedCommand` contained a `LoggedCommand`) and for every hash report (the batch is
in a `oneof`). With flat commands, one command list per entry, and a merge into the cleared batch,
libc fell to 13%. I did not measure these changes separately.

What remains is flat: no function of ours has more than 6% of the samples, and the top ones are those
that first touch an arena or a session in each tick, which suggests cache misses. Prefetching or a
contiguous layout is the next step. I did not try it, because the cost is within the budget and
runs differed by more than the gain that I expected.

## Measuring on a busy machine

`school_day.json` needs about 25 cores, so its latencies here measured the other jobs. I wrote
`tickarena-bench sequencer`, which needs three. Even so:

| Scheduling, 120 s | Disk | Cores | Commit p99 |
|---|---|---|---|
| `nice -n -10`, under `perf` | `/dev/shm` | 1.86 | 163 ms |
| `nice -n -10` | Shared disk | 2.06 | 57 ms |
| `chrt -f 1` | `/dev/shm` | 1.81 | 2.9 ms |
| `chrt -f 1` | Shared disk | 2.09 | 12.4 ms |

Autogroup scheduling is on, so `nice` has no effect between sessions. With real-time priority the
remaining tail is the disk. In a script that synced 16 KiB at 240 Hz beside three writers of 30 MB
files, two rounds gave these p99 values:

| Background writes | p99 of the small sync |
|---|---|
| None | 0.9 and 1.8 ms |
| One write and one sync | 8.7 and 11.9 ms |
| A sync per 1 MiB | 3.9 and 57.9 ms |
| A sync per 256 KiB | 4.1 and 5.1 ms |

So writing snapshot files in pieces should help, though the 57.9 shows how noisy the disk was.

## A failed blob write was retried too late

Failed writes of scenes and segments were repeated only when the next snapshot began, on the
assumption that the blob store would meanwhile fetch the blob from a peer. In simulation seed 2571
all three disks were full when an arena was created, and its idle partition never took another
snapshot. No data was lost, since the scene was still in the WAL, but the members stayed degraded.
Failed writes are now repeated on a timer.

## Prefetching

The next step named above: a command reaches its outcome slot through six dependent pointers, on
every member. `EntryPrefetcher` follows one level for the whole entry at a time, and the leader finds
arenas and connections in open-addressing tables. On `school_day.json` the prefetching took the three
loops from 1.37-1.44 cores to 1.29-1.34, less than the 0.35 that I expected from the profile. I did
not measure the tables separately.

`tickarena-bench sequencer` is gone: `tickarena-bench run` reports the same figures from the real
assembly.

## Memory with mock peers

`tickarena-bench sequencer` (commit 55c2603, removed in 87dc6f5) ran three sequencers against mock
simulators and a mock gateway. At 120,000 ticks and 60,000 commands per second, a sequencer levelled off
at about 1 GiB of memory and 0.5 GiB of WAL and snapshots.
