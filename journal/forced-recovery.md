# A forced recovery on the wrong member

## Problem

`force-recovery` on a member that was only cut off started a new generation at once. When the link
returned, the working majority saw the higher generation and discarded its logs, with everything that it
had acknowledged meanwhile. The docs said "the abandoned nodes must be stopped", which is a warning and
no fix: the operator sees the same symptoms in both cases.

## Options

These were compared by argument; only the third was built.

1. **The majority vetoes, and the survivor undoes its generation.** The survivor has synced the new term and
   may have passed it to a learner. Undoing that needs terms that go backward on several disks.
2. **The majority answers with a still higher generation.** Its followers would have to keep their logs
   across a generation, which is the one thing that a generation exists to forbid.
3. **Defer the generation.** A sole survivor never serves, so nothing is gained by starting before a second
   node answers. That answer also says whether the partition has a leader or a better log. The request is a
   number in memory until then, and cancelling it is free.

Equal logs are not enough to proceed. An idle partition, such as the controller's, has equal logs on both
sides of a cut, so the answer also carries `has_leader`.

## Backups

An incremental backup reuses files by name and skips arenas by revision, and both can repeat with another
content after a forced recovery. The generation is now part of an arena's directory name and of every read, so a
recovery between or during runs is refused. Copying the arena again into the same directory was rejected: an
interrupted run would leave two histories of one id, and the old one may be the only copy of the lost ticks.
Two recoveries from different stale members can produce the same generation; only a revision that went backward
detects that.

## What remains

Two of five members cut off together do answer each other, and both sides then acknowledge commands. One
history must lose. A member with a recent leader now goes out of service and keeps its files, so the
operator can copy them; it discards them after a restart.

A lost arena's id can still be reused (seeds 40025465, 40029003, 40045370 and 40073962 at 36f88df). An isolated
leader appends creation A. The majority elects a leader, acknowledges creation B with the next serial number, and
is lost. The recovery commits A, which precedes the entry that skips 100,000 serial numbers, so A gets B's id and
B's tokens name A. The survivor cannot renumber or drop A: with the same log, the majority could have acknowledged
A. A likely fix, not built, is to limit uncommitted creations and skip that many serial numbers per term. It
changes the ids after every election, and the skip of a generation must then cover the lost terms.

`AbandonedLogStaysAbandonedAcrossACrash` relied on the old order: its returning member had the better log and
lost it. It now starts an empty second node first. `IsCancelledByAReturningMemberWithABetterLog` pins the old
schedule with the new outcome.
