# Restart markers, incarnations and declared loss

## Problem

Every start counted as a damaged disk. With one of three hosts dead, a restart of a second process paused the
partition for good, although its disk was intact. After a power loss of all hosts, one missing host kept
everything down, and `status` said only that there was no cluster map.

## What the marker holds

Evidence must lie outside the data directory and must not be able to go back in time, so it is a mapped file on a
tmpfs. An update is a checksum and two copies of 72 bytes, without a system call. With one copy, a SIGKILL in the
middle of an update would have caused the very outage that the marker is for.

| Content | Why, or why not |
|---|---|
| The WAL sequence number | Rejected. It misses a damaged block in the middle, a lost snapshot file, and a copy from before a wipe, whose numbers are higher. |
| Term, position and crash vector of each partition | Chosen. It compares what was promised with what replay produced, whatever the cause of a difference. |
| The vote | Not needed. Every start spends the vote, which costs at most one term. |
| Tombstones | Not needed. A non-member's answer never counts as intact. |

A write may truncate the log or change the crash vector, and a kill may leave either state. So the marker is
relaxed before a write, to the common prefix and both hashes, and tightened after it. The first marker waits for a
write that began after recovery ended: a log that reached its floor only in memory must not be certified.

## A marker on a former host

A node moves to a new host, commits there, and moves back. The old disk matches the old marker.

| Option | Outcome |
|---|---|
| Peers reject each message of an older incarnation | Reasoned: with five members, two such nodes and one peer that missed both moves are a majority. Every vote and acknowledgement would need the whole vector. |
| An intact member first asks a majority, and both sides merge crash vectors | Chosen. It reuses the recovery exchange, and costs no availability, because nothing commits without a majority anyway. |

The second option needs every change of the vector to void the round: otherwise one stale member's earlier answer
still vouches for the other. A learner can miss a recovery and be promoted later, so configuration entries and
probes carry the vector too.

[log-recovery.md](log-recovery.md) rejected crash vectors because random incarnations have no order. A wiped node
does not know its number, but it can propose one, learn of a greater one and propose again. The hash of the vector
then replaces the random stamp, and the incarnation replaces the nonce.

On real processes, on a loaded machine, students had three more acknowledgements 135 to 176 ms after the start, in
six restarts with three and five members (`Quorum/BareMajority.ResumesAfterProcessRestarts`).

One cost: if a forced recovery continued on a new node, two abandoned members that restart with markers and reach
only each other are a majority of the old generation. Before, they waited for the survivor. It is the same case as
two members that were only cut off, and ends the same way.

## Declared loss

The ban is an incarnation that no process has: the next `loss_count`, with number 0. It is stored and merged like
any other, and ends by itself when the node returns with number 1. A ban that did not end would waive that node's
answer after it had committed entries again; Spin shows that loss (`WITHOUT_END_OF_LOSS`).

Within the fault assumptions the lost node's log is harmless. Quarantining it matters beyond them: with an old disk
among the survivors, its committed entries contradict theirs.

The command line cannot visit every sequencer, because a certificate is an operator's only on its own node. One
sequencer therefore repeats the declaration to the others for 20 s, since they learn of each other only once the
controller is back. It applies only where a recovery is blocked, so a working partition discards nothing.

## Checks

3,000 seeds of the random sweep passed on the first run, with a new fault that swaps a node between two hosts. One
scenario failed for a reason of its own: an added WAL record shifted the preparation of a spare segment, which then
consumed the one sync failure meant for the entry.

Spin reported a lost commit with three restarts. The fault was the model's: a node could return twice to the same
saved host, so the marker itself went back in time. That is what restoring a virtual machine's memory does, and the
fault assumptions exclude it.

## What the cluster simulation found in forced recovery

| Finding | Fix |
|---|---|
| A restarted process and the survivor elected a leader at the moment at which the forced recovery took effect. | A granted vote, or an answer that completes an intact majority, cancels the request. |
| Two wiped members of three recovered from a lagging survivor and elected it in the same generation, so viewers kept abandoned ticks. | A majority of wiped voters pauses. An empty log is not enough evidence, because a member may have missed every entry. The crash vector therefore keeps the least and greatest random id of each member's disks; they differ once it has started empty twice. |
| Two survivors that had both been forced each took the other's answer, and led the same term. | The lower id wins a tie, generations differ by the voter's rank modulo 5, and a leader that has not served yet yields to a later generation. |
| Long afterwards, the survivor restarted on a copy of its disk from when it was the only voter, and elected itself. | Without a marker, a sole voter needs the answers of the desired voters. |
| Without a cluster map two survivors had no link, and the one with the shorter log won. | An answer names the best log that its sender reaches, which cancels a worse survivor's request. The request also waits for the map and for every live voter's answer. |

I had dismissed one false positive of the wiped majority as negligible: a member that recovers on a second disk
before the first entry, and then misses it. The sweep hit it once in 4,200 seeds, so the WAL now records a completed
recovery. The pause also exposed that the five-member tests wiped two of only three controller hosts, which had
continued silently from the third. A local cluster now has as many controller hosts as its replication factor.
