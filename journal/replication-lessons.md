# What lockstep and state-machine replication taught this design

## Problem

Two students must never see different outcomes of one push, and an experiment must replay years
later. Games and databases have both solved "many copies, one history", with different assumptions.
The facts below come from the survey of prior work made before the design; much of it was read in
excerpts. The conclusions are ours.

## From lockstep games

**Replicate inputs, not state.** Age of Empires exchanged only commands, because sending state would
have capped it at 250 units. Our log holds commands and tick boundaries, so its size does not depend
on 5,000 bodies. The log is also the saved experiment.

**Divergence is silent, so look for it every tick.** In those games a rounding difference surfaced
minutes later, far from its cause. Every tick here has a hash, and a fenced replica keeps its state,
as Factorio packs both copies into a report.

**Detection is not enough.** A game can end on a mismatch. Croquet lets the largest group win, and
settles a tie by hash order. We promise never to serve a diverged replica, so a frame is released
only when two replicas agree, as PBFT clients wait for matching replies, and a tie pauses.

**Never wait for a client.** Classic lockstep runs at the speed of its slowest player. Photon
Quantum closes a frame on the server's clock. Our sequencer does the same: a late command gets a
later tick.

**We left out rollback.** GGPO hides latency by showing a prediction and correcting it. That is
exactly "two students see different outcomes". We kept its test: save, load and step must equal
step.

## From replicated logs

**Time and sessions belong in the log.** Aeron Cluster sequences timers; Raft keeps duplicate
detection in replicated state. Anything that a replica reads from outside the log will some day
differ.

**A group per arena is the wrong unit.** 2,000 groups at 60 Hz took 2 to 3.6 cores in libraft before
any I/O, and the disk gave about 13,000 syncs per second against 120,000 ticks. TiKV shares one log
stream between groups, and CockroachDB detects failures between stores. We do both, and also put
many arenas in one entry. Quiescence, the usual answer, does nothing for an arena that ticks.

**Failover time is mostly a setting.** etcd stopped writes for 0.9 to 2.7 s because one long random
timeout both detects failure and avoids split votes. Separating the two lets us be quick at each
([log-failover.md](log-failover.md)).

**The published losses are about disks, not about the voting rule.** NATS acknowledged before
syncing and trusted damaged files. etcd lost a write in three of three trials when one member came
back on an older copy of its disk, which Raft never promised to survive. Viewstamped Replication
assumes that a restarted member knows nothing, but cannot restart a whole cluster. We take its
suspicion and keep the disk for cold starts ([log-recovery.md](log-recovery.md)).

**Testability is an architectural choice.** TigerBeetle runs whole clusters on a seeded simulator.
NuRaft and braft read clocks and own threads, so they could not run in ours. That, the shared WAL
and the restart rule are why the Raft core is our own.

## What the two have in common

Both reduce agreement on a large state to agreement on a short sequence. Databases take determinism
for granted and work hard on the sequence; games take the sequence for granted and work hard on
determinism. This service needs both, so they are separate roles with separate quorums: the log
decides what happened, and the hashes check that everyone computed the same thing from it.
