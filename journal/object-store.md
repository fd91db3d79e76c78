# Object store

A class writes 15.5 MB an hour to each of three sequencers, which reread all of it at every start. A school year of 20,000 classes
would leave 5 TB on each. Only one design was built; the alternatives below were rejected on paper.

## Decisions

| Question | Chosen | Rejected, and why |
|---|---|---|
| What shares an object? | The blobs of one arena | Many arenas: fewer requests, but a deleted arena's names would stay until a compaction, which needs reference counts and rewrites |
| Where are the locations? | Packed columns in the arena's record, about 19 bytes per blob; only pack ids in the catalog | An index of all blobs: it grows with the history, in memory and in snapshots |
| What stays local? | What wakes a recently used arena, by age, on all members | A disk cache by size: members would hold different files, and the audit compares them with replicated state |
| A woken arena's blobs | The leader logs them back | Each member fetches them: a replacement would then need the store |
| Orphans | An intent precedes each upload; a new leadership releases the open ones | Listing the bucket: a forced recovery or a copy of the disks can lack a reference |
| Client | Blocking libcurl on two thread pools, so that hung uploads delay no read | The multi interface on the event loop: signing and TLS would share the thread of the ticks |

An eviction increments `archival_count`. Otherwise a load that had read the local record could be applied after the eviction, and the
arena would expect files that were deleted. Intents and commits use the WAL's reserve, because only they free disks that filled while the
store was down. Three reads with the same wrong bytes make a blob lost; varying ones make it unavailable.

Local files keep their names. Naming them by digest would remove the quarantine's rules for repeated names, but changes the format of every
stored blob, and members may compress one blob differently. Only blobs in the store have digests in replicated state.

## What failed

The audit of an archived arena expected its stored blobs on the disk, so the member never became ready. Two of the first 55 or so simulated runs
with a store found it, and no scenario test had.

With 48 threads for every backup and restore, their clients' setup added about 2.5 s of CPU time. The count now follows the number of arenas.

## Measurements

`bench/object_store.py`, with MinIO, on 3 cores of a machine with a load average above 100. One run each, with arenas of 10 bodies, all evicted:

| Measure | 2,000 arenas | 20,000 arenas |
|---|---|---|
| A sequencer's directory: no blob, only snapshots and the WAL, which stops growing at 256 MiB | 33 MiB | 109 MiB |
| Restart until redundant, three times | 1.7-2.0 s | 2.1-2.4 s |
| Replacement until redundant, three times | 1.8-4.4 s | 1.8-2.2 s |
| Backup through the store; restore without one | | 40 s; 24 s |

Joining an evicted arena of 300 bodies at a store latency of 50 ms, until the first command's result, took 323 ms at the median and
372 ms at p99 (200 arenas, in turn, including the start of the command line).

Without a store, 5,000 arenas, three alternating runs: a backup took 9.1-14.3 s before and 8.4-11.4 s with more threads, which is no
clear gain; it makes five syncs per arena. A restore with four queues per partition took 6.2-8.8 s instead of 8.2-16.3 s.

Six classes beside 2,500 archived arenas (`bench/object_store.py classes`, one run each) had a student p99 of 19.3 ms without a store, 19.9 ms
while it was down, and 75.5 ms while all of those arenas were uploaded. MinIO and its proxy shared the cluster's 3 cores, so the cause of the last
figure is open: their CPU time, or the syncs of the deletions and the two entries per upload. Uploads have no rate limit yet.

Not measured: 200,000 arenas, and `class_period`.
