# Old data is migrated by a command

## Problem

Releases 0.1.0 and 0.2.0 stored no cluster identity. Release 0.3.0 let running sequencers infer one, from eight entry hashes per
recovery message, disk ids, a list of the nodes at the upgrade, the parity of the history id and a mark on each log. Nine fixes in
[bugs/log-and-storage](bugs/log-and-storage/README.md) each narrowed one trigger, and two were undone because they lost other data.
On directories that the 0.1.0 binary wrote, 0.3.0 still did this:

- With three of six sequencers on another cluster's directories, it listed that cluster's arena instead of its own, and `status` reported no problem.
- A sequencer whose foreign log ended with a snapshot was not refused, and crashed with SIGSEGV.
- A scene that was damaged on two members and intact on the lagging third stayed in that member's quarantine, beside a deleted arena's.

A server cannot ask anyone, and must treat a directory that may be foreign like its legitimate twin.

## Options

All but the last were only reasoned.

| Option | Outcome |
|---|---|
| More inference | Format 1 has no value that links an arena's log to a controller's, so a swapped group yields bytes that a legitimate run also yields. |
| The tool selects each best log, and copies it and all blobs to every member | Needs all directories on one host, or a second replication protocol. Once the directories have one identity, Raft and the backfill do the same. |
| A plan file with a random id | A second artifact to distribute and to keep across a crash. |
| An id derived from the logs alone | Needs no plan file. The design's second reader found that a staging copy, or a second migration after a return to the old release, then gives two diverging clusters one id. |
| Inventories per host, a plan that is a function of them, and a random nonce in each directory | Chosen. The confirmation code hashes the nonces and the ends of the logs but not the stamps, so every host and every repetition computes the same id. |

The stamp is one new WAL segment. The first sketch had only the stamp in it, but a starting node repeats the last batch because
its sync may not have run. The stamp would have hidden that batch, so the segment repeats it first.

## What the tool can prove

Offline it has whole logs and can replay them, so it compares every common entry and every common arena id. An arena has had a
random history id since 0.1.0, and ids were sequential, so two clusters almost always disagree on some id. That exposes a foreign
log that ends with a snapshot, which has no entry to compare.

Three cases have no proof, and a second reader accepted the arguments. The operator confirms, and the originals are preserved:

1. A group that shares no partition with the other directories, as above.
2. A foreign log without a common entry, arena id or disk id equals a member that lagged while those arenas were deleted.
3. A partial backup without a manifest equals the whole backup of a cluster that never had the missing arena, and names no cluster.

Preserving is necessary because the confirmed cluster truncates logs and deletes unreferenced blobs. Hard links make it cost only the WAL.

## The only intact copy of a blob

The first version used any intact copy from a confirmed directory. A diverged clone shares its arenas' history ids, so its scene then
replaced the damaged one on all members, which 0.3.0 had prevented. Old logs have no digests, but a damaged file usually keeps either
its checksum or its content, and each proves a copy. Without that proof, a copy is withheld until the operator attests it.

## Wrong guesses

- That only backups without a manifest need an origin. A later release's backup of an upgraded cluster has the same sequential ids.
- That a default of new ids would do. It ends every link of an operator who restores their own backup, so the command asks.
- That the inventory could show the committed state. The WAL's commit position lags, and the table lacked one of the four arenas in
  the recorded data of 0.2.0. For the same reason `log export` replays through the last entry, and reports the last tick that is known to be committed.
- That format 1 has readers to move out of the server. It differs from format 2 only in the absent identity.

## Check against false refusals

Six clusters of the 0.1.0 and 0.2.0 binaries ran under load, with random kills, wipes and drains. The command refused none, and
afterwards each had every acknowledged arena and tick. Four needed a migration, whose process was sent SIGKILL five times at random
moments before it was repeated. The earlier release then opened their preserved directories whole.

## What stays in the server

The first leader after a migration adds missing controllers before it serves ([why](bugs/log-and-storage/bug-controller-grows-late.md)).
The tool could append that configuration only in a new term, which a directory that it has not seen may already have used.
