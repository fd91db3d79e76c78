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
| `http://` beyond loopback | Only with `trusted_network`, for a store without a certificate on a private network | Always: the signature protects the credentials, but not the students' names in the packs |
| Client | Blocking libcurl on two thread pools, so that hung uploads delay no read | The multi interface on the event loop: signing and TLS would share the thread of the ticks |

An eviction increments `archival_count`. Otherwise a load that had read the local record could be applied after the eviction, and the
arena would expect files that were deleted. Intents and commits use the WAL's reserve, because only they free disks that filled while the
store was down. Three reads with the same wrong bytes make a blob lost; varying ones make it unavailable.

## Local blobs are not named by digest

The design named every blob by a digest in replicated state, so that the rules for repeated names could go. That was not built, because:

- A member derives a segment or record from the log, and compresses it in the background. The state could hold only a digest of the
  uncompressed bytes, computed on the thread of the ticks.
- The data of those releases has neither such names nor digests. It needs either a migration that rewrites every file and archived record, or
  the old rules beside the new ones. A quarantine or backup of those releases needs the old rules in any case, so nothing could be deleted.
- The audit, the repair protocol, backups and `log export` would all change format just before a release, and a mistake there loses data.

What stands in for it:

| A name could get other content | Protection |
|---|---|
| After a forced recovery | A member quarantines the old generation's files. Each fetch names its generation, and only an inherited blob is read from a quarantine |
| In a repeated restore | The partition keeps the digests of the unfinished copy's blobs, and gives the arena a new id if one would differ |
| In a backup | The entry's name has the history and generation, and its record has each blob's digest |
| In the store | Keys are never reused, and the record has each blob's digest |
| By a misplaced file | The checksum covers the path |

The remaining gap: a local file of the same name from another history passes its checksum, if an operator copies it in.

## What failed

The audit of an archived arena expected its stored blobs on the disk, so the member never became ready. Two of the first 55 or so simulated runs
with a store found it, and no scenario test had.

A leader that resumed after a pause read an object that its successor had replaced and deleted, and reported a lost blob (`link_cuts`, seed 506).
Nothing was lost. An absent or damaged object now counts only after a read index has confirmed the leader's state.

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

## Uploads beside classes

Six classes beside 2,500 archived arenas had a student p99 of 19.3 ms without a store, 19.9 ms while it was down, and 75.5 ms during uploads.
Nothing limited their rate: 48 jobs ran as fast as the store answered. A profile showed no single hot function. Each evicted arena costs two entries
and a commit record on three members, two deletions with a directory sync on each, and two requests: about 6 ms of CPU time with MinIO's, archival included.
Hundreds per second saturate a few cores and the WAL's disk. The store's threads already had a low priority; the entries pass through the loop and the log thread.

`UploadPacer` now starts a pack every 100 ms per sequencer, or at 16 MiB/s, while any of its partitions logs ticks. Without ticks it does not
delay, so a backlog still moves at night. A constant limit would need two hours for 200,000 arenas on three sequencers.

`bench/object_store.py classes`, six classes beside 4,000 arenas, with MinIO on the same two cores at a load average near 100. One run each:

| | Commit p99: no store / down / uploads | Student p99 | Requests during uploads |
|---|---|---|---|
| Before | 9.6 / 7.4 / 36.7 ms | 35 / 36 ms / 46% of commands refused | 6,900 |
| Paced | 11.3 / 12.6 / 12.3 ms | 41 / 42 / 75 ms | 1,500 |

The last figure says nothing about the target of 1 ms: the generator's own timer was 38 ms late at p99 in that run.

## Backups of many arenas

A profile showed a TCP connection per request, five syncs per arena, and a request to the store for each blob of a pack of under 1 KB.
3,000 evicted arenas, three alternating runs on two shared cores, in seconds. Each row includes those above it:

| Change | Duration | CPU: command | Gateway | Sequencers | MinIO |
|---|---|---|---|---|---|
| None | 9.6-11.1 | 4.4-4.8 | 1.4-1.5 | 4.0-4.4 | 5.2-5.7 |
| A thread keeps its connection | 9.1-9.3 | 3.4-3.8 | 1.1-1.3 | 3.9-4.1 | 5.0 |
| 8,192 arenas share three `syncfs` calls | 7.0-7.9 | 1.6-1.7 | 0.9-1.1 | 3.6-4.2 | 4.9-5.4 |
| A read also fetches the start of its pack, up to 256 KiB | 3.4-4.3 | 1.3-1.5 | 0.5-0.8 | 1.5-2.3 | 1.8-2.6 |

The order of content, blob names, record and deletions is unchanged. `syncfs` is used only on local file systems, from Linux 5.8 and from 256 arenas:
elsewhere it may not reach the disk or report errors, and it waits for other programs' writes. The sequencers do not use it, for that last reason.

A restore gained only the kept connections. It needs two requests and three commits per arena, and its profile is flat, half of it in the kernel.
A request for several arenas would be the next step. It needs a new entry format, so it was not built.

| 200,000 evicted arenas, on two shared cores | Duration | CPU: command / gateway / sequencers |
|---|---|---|
| Replacing a sequencer, on tmpfs, three times | 17.8, 3.2, 2.9 s; at 20,000: 4.8, 1.8, 1.7 s | |
| Restart until redundant, likewise | 3.3, 4.8, 4.6 s; at 20,000: 2.0, 2.0, 2.2 s | |
| Backup to ext4 | 158 s | 77 / 30 / 80 s |
| Restore into a cluster without a store, on ext4 | 252 s | 51 / 53 / 254 s |

Both commands were limited by those cores. Recovery at ten times the arenas takes 1.8 to 2.3 times as long at the median, against a target of 1.5.
