# The shared WAL

## Problem

All partitions of a node share one sync. Any torn write or flipped bit must be noticed, space must
stay bounded with idle partitions, and the sync is on the path of every command.

## Decisions

**Every block describes itself.** The first plan had a header per batch. After damage, replay must
then search for the next header, and a recycled segment exposes the middle of an old batch, where a
client's bytes could pose as one. A 36-byte header in each 4 KiB block costs 0.9% and removes both
problems. Segments need no header, batches may span them, and recycling needs no rename.

**No distinction between torn and corrupt.** Protocol-aware recovery separates the two so that it
knows when truncating is safe. Here every start recovers from peers anyway. Replay keeps each record
that connects, by term and index, to the log so far, which gives a state that the member once had:
an old disk. Records also carry the commit position, so a member knows when it has a gap.

**A failed sync is repeated with its data.** Aborting is the usual answer, but then a full disk
becomes a crash loop. The batch is still in memory and its blocks are its own, so it is written
again. For the same reason the last batch is rewritten at start-up: being readable does not show
that it was synced.

**One pinned batch per partition.** After a snapshot, a partition writes its remaining entries again
as one record, and everything earlier is free. The same step moves an idle partition, or one with
uncommitted entries and no quorum, off the oldest segment. No index of entry locations exists,
because entries are served from memory.

**Snapshots are files, not WAL records,** so that megabytes never sit in front of a tick.

## Where a write spends its time

24 arenas on three sequencers that share one virtual disk, 20 s, while other jobs kept the 32-core
machine at a load average of about 30. Microseconds, p50 / p99:

| Writes | Count | Wake the log thread | Write | Sync | Back to the loop |
|---|---|---|---|---|---|
| While no node zero-fills | 27,996 | 44 / 531 | 179 / 1,498 | 211 / 1,691 | 42 / 710 |
| While one does | 515 | 40 / 757 | 191 / 2,194 | 238 / 1,887 | 40 / 683 |

I expected zero-filling new segments (26 ms each, in 256 KiB pieces) to cause the tail. It overlaps
1.8% of the writes and barely slows them, so it is not paced further.

The count showed something else: 475 writes per second and node for 240 tick deadlines. At each
deadline a node began to sync its own entries, and the other leaders' entries, arriving a moment
later, waited for that sync and then needed their own.

## Delaying the leader's write

Removed later; see [small-arenas](small-arenas.md).

A leader's own sync is needed only when a follower's acknowledgement arrives, so it has a round trip
of slack. If it waits briefly, the other leaders' entries join its batch. Three alternating 10 s
runs of the same load, tick deadline to commit, in ms:

| Delay | p50 | p99 | Writes |
|---|---|---|---|
| None | 1.56, 1.57, 1.60 | 5.3, 13.2, 8.3 | 14,200 |
| **250 us** | 1.19, 1.18, 1.16 | 2.3, 4.4, 5.5 | 10,900 |
| 600 us | 1.27, 1.38, 1.32 | 4.8, 6.7, 12.9 | 11,300 |

The p99 figures are mostly the machine's other load. The gain needs leaders whose deadlines
coincide, as on one host. Between hosts the delay is well inside the round trip; I did not measure
that case.

## Large files

At 2,000 arenas a snapshot reaches tens of megabytes, and one sync of it delays the WAL's syncs.
Partition files and blobs are now written with a sync per 256 KiB. Two alternating 70 s runs of
`tickarena-bench sequencer` gave a commit p99 of 193 and 8.6 ms before, and 62 and 4.7 ms after. The
machine's load fell during the series, which favours the later version, so the size of the gain is
uncertain. Slower file writes could have left the WAL waiting for a spare segment behind them, so a
batch that finds none now prepares one on the log's own queue.
