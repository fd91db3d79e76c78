# Stored arenas, backup and retention

Problem: every arena ever created stayed in memory and in every snapshot with its participants, and the
blob store listed and indexed every file at start-up. Both grow with the customer's past, not with its
load. Only the chosen design was built; the others were rejected on reading the code.

## Where a cold record lives

| Option | Why not, or why |
|---|---|
| Serialized in memory | Smaller, but participants stay in every snapshot. |
| An embedded key-value store | Bypasses the simulated file system, so no fault test would cover it. |
| In a blob that each member reads when an entry needs it | Applying an entry would wait for a disk, or for a peer. |
| In a blob; the leader reads it and logs it back | Chosen. The state stays a function of the entries, and all other code sees only whole records. |

The price is a commit on the first request, even a read. An archival names the revision that the leader
saw, so it has no effect if a session opened in between. Watches are not logged, so the leader defers
requests from the moment that it proposes. The catalog is immutable pages of serialized entries: a
snapshot shares them, and searches by owner scan 24 bytes per arena and need no index.

## No blob index

The store now knows only what it is writing or repairing. A catalog entry holds the sum of the hashes of
its arena's blob names, so the audit after a restart needs one directory listing per 256 arenas, and
reads a record only on a mismatch.

## A wrong guess

I expected restart to be quick once the catalog was small. The first run with 100,000 arenas restarted
in 15 s and then used 0.5 cores and 415 MiB (load average 80 to 100 from builds). No partition had
reached 8 MiB of entries, so there was no snapshot, and the restart repeated 200,000 blob writes. Entry
bytes do not measure replay cost. Now 256 blob writes also cause a snapshot; docs/storage.md has the result.

A second one: I took a replica's checkpoint for a world's. It also holds the view. Every test saved and
forked before the first checkpoint existed, so all passed; one now waits for a checkpoint.

## Bulk writes beside the WAL

A script wrote 8 KiB with direct I/O and synced it every millisecond, on ext4, while another process
wrote 40 MiB/s or 100 small files per second. Three rounds of 1.6 s; the disk also served builds.

| Beside the WAL | Sync p99 in ms |
|---|---|
| Nothing | 3.9, 2.7, 2.2 |
| Small files, each synced | 5.1, 3.7, 3.2 |
| 256 KiB and a sync, back to back (today) | 4.2, 3.7, 2.7 |
| The same, 2 ms apart | 4.6, 4.0, 3.8 |
| Direct I/O, one sync at the end | 4.8, 4.2, 3.7 |
| The same, 2 ms apart | 3.7, 4.5, 3.7 |

Neither pacing nor direct I/O helped, so nothing changed. Every pattern costs about 1 ms. What is left
to try is writing less: snapshots rewrite each live arena's unsegmented history.

## Backup

Copying a member's files would need the same partitions in the new cluster, and a cut across the WAL.
Arenas are independent, so a backup is one linearizable record per arena and its immutable blobs. A
restore commits them through the log, by the path that imports use, and the arena counts its missing
blobs, which makes a repetition continue. A random history id keeps two clusters' arenas of one id apart.

## Retention

Both settings are off because they delete users' data. A trim logs the checkpoint at which the history
will begin: checkpoints are otherwise recomputable, and possibly on one member only.

## A million arenas

`bench/object_store.py history --arenas 1000000`: arenas of 10 bodies, all evicted to MinIO, on three sequencers with 12 partitions. Everything ran on
tmpfs and two cores of a machine at a load average above 100.

| One sequencer | 20,000 | 200,000 | 1,000,000 | Per further arena |
|---|---|---|---|---|
| Snapshots, MiB | 3.1 | 31.1 | 156.7 | 164 B |
| Memory after a restart, MiB | 84 | 166 | 498 | 440 B |
| Memory without one, MiB | 88 | 224 | 492 | 430 B |
| Directory with the WAL, MiB | 116 | 320 | 445 | |
| Restart until redundant, s | 2.0, 2.0, 2.2 | 3.3, 4.8, 4.6 | 8.2, 9.2, 7.6 | |
| Replacement until redundant, s | 4.8, 1.8, 1.7 | 17.8, 3.2, 2.9 | 28.3, 6.2, 7.3 | |

The first replacement of each series was the slowest, for a cause that I did not find. docs/capacity.md extrapolates from these figures.
