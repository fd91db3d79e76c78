# Blobs in the snapshot protocol

## Problem

In 0.1.0 the log and the blob store each assumed that the other kept the history. A lagging member installed and
acknowledged a snapshot, then fetched its blobs in the background. Meanwhile it counted as holding the snapshot's
entries, could lead, and could send the same snapshot to the member whose log was the last other source. With
one disk lost, acknowledged commands were gone in 4 of 6 timings of `LostDisk.OneLostDiskKeepsAcknowledgedCommands`.

The tests missed it because backfills took milliseconds: few segments, and no delay between members. The test that
finds it has about 4,000 segments and a 20 ms round trip. The Spin model had no snapshots.

## Options

These were compared by reasoning; only the last was built.

| Option | Why not |
|---|---|
| Install at once, and do not lead until backfilled | The acknowledgement still counts toward a majority that lacks the data |
| Send the blobs inside the snapshot | A member that missed a minute would receive years of history |
| Load the state, and delay only the file and the acknowledgement | A state ahead of its log cannot campaign or survive a forced recovery, and skips entries from which it could derive blobs |
| Stage the snapshot beside the old state, fetch, then install | Chosen. The member is an ordinary lagging follower until then |

It costs a second parse of the snapshot. It also costs availability where 0.1.0 was unsafe: with one member down
and another still fetching, the partition pauses.

## The seams

**The leader deletes blobs that its snapshot names.** Loading an archived arena deletes its record; trims and
deletions do likewise.

- Keeping files until the next snapshot gives the simplest invariant, but a full disk cannot write that snapshot,
  so a deletion would free nothing.
- An answer "deleted by a later entry" looked safe, since that entry is on a majority. It is wrong for a record:
  only the record lists the arena's other blobs, which are still needed.
- Chosen: the follower rejects the snapshot, and its request for an absent blob makes the leader take a new one.

**A deletion can outrun the WAL's commit index.** An idle partition writes no record after its last entry. After a
restart the leader would refer to a file that is gone, and could not commit the deletion again without the follower
that waits for that file. So files go only after a WAL record has the commit index.

**Replacements need no rule of their own.** A loaded record, a trim's start state, an experiment's start state and
every uploaded blob travel in the entry that deletes or needs the older copy. A majority has the replacement when
the deletion is applied. Segments are never merged. A removed member deletes its files only once every voter is
backfilled, which now includes verified.

**Lost or only unavailable?** "No peer has it" is no evidence: a peer may have deleted it, or may be about to derive
it. Each other voter must answer that it needs the blob too. A staging member never decides, because peers may have
moved past its state; it adopts their verdict. Logging the verdict was rejected: a forced recovery's survivor cannot
commit until a follower has installed its snapshot, so it needs the unlogged form anyway.

**Names are reused after a forced recovery.** `20001.scene` can be another arena in the new generation, and the
checksum covers only the name. Reading any quarantined file by name would return wrong history, and so would a peer
that has not heard of the new generation. Requests therefore carry the generation, and the quarantine serves only
blobs that were found missing in a state from before the recovery. Digests in the state would be more general, but
0.1.0's data has none. The price: a survivor that takes a snapshot and restarts before its verification ends does not
use the quarantine for what it finds later, and the operator copies the file.

**Every member learns that a blob is inherited.** At first only the survivor could read the quarantines. A late copy
then needed two 5 s retries to reach the others, while the leader still reported a loss (seeds 40002323 and 40062292),
and a fault of the survivor's disk in between left it in the quarantine permanently (seed 40092696). A member that
lacks an inherited blob now names the generation in its answer. The requester writes its own marker and repeats the
attempt before it accepts a loss. A learner can thus move the only copy out of its quarantine, so a member that has
applied nothing deletes no orphans.

## Mistakes on the way

- A learner with an empty log knew no peers, so it never fetched. It now takes them from the snapshot.
- A lost blob's 5 s retry outlived its requirement, so each snapshot attempt waited for it: over 10 s until healthy
  instead of under 1 s, in virtual time.
- The survivor kept "inherited" in memory only. The sweep restarted it during the recovery, and a blob that another
  member had stayed lost. The generation of its snapshot now says the same.
- The sweep also found a deadlock of 0.1.0: a corrupt file that the state no longer named made the member unhealthy,
  and only a healthy member deleted such files.

## Verification at start-up

The scrub reads 20 files a second, and nothing waited for it. Now a start reads every file in batches of 64, eight
at a time, on low-priority threads. `bench/blob_verification.py --arenas 6000` (6,001 files, 0.5 GiB, an idle 32-core
virtual machine, three runs) took 0.34 to 0.38 s after eviction from the page cache and 0.031 to 0.035 s from it. The
scrub's rate limits give about 430 s for the same files. Other queue depths were not tried.
