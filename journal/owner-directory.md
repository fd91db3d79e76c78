# A home partition for each owner

## Problem

Release 0.3.0 had no record of an owner's arenas. A quota check listed them in every partition, skipped those without a leader, and
ordered concurrent requests in one leader's memory for 30 s. Tests on real processes got 201 arenas across an election, and beside
a slow import. An idempotency key was searched in each partition that it had ever selected; the entries from
[bug-repeated-creation](bugs/requests/bug-repeated-creation.md) on each fixed one trigger and made creations need more leaders.
One partition without a leader failed every teacher's list. At 480 partitions, each list or creation would be 480 requests.

## Decision

[docs/sequencer.md](../docs/sequencer.md#owner-directory) has the rules. Only the chosen design was built; the others were rejected on paper.

| Question | Chosen | Rejected |
|---|---|---|
| What the index promises | A superset of the arenas. Deletion, expiry and a lost log then need no message | An exact index: a deletion, which is the remedy for a full disk, would need a second partition |
| The fence | The target issues a ticket first, and the fence removes it. "Neither arena nor ticket" is final, and stores nothing | The home reserves first, and the target logs a tombstone: one commit fewer, but tombstones stay for ever, and only the target can allocate its consecutive ids |
| The home | A jump hash over the number of partitions, which each partition logs | A fixed set of homes: a cluster that began with 12 partitions would have 4 million entries in each |
| Growth, upgrade and forced recovery | One rebuild from the arenas' partitions | A transfer between homes, which covers only growth |
| Late creations during a rebuild | Two passes: end the earlier homes, then fence and read | Each creation names its home's generation, and targets store the highest per home: state that a reused partition id makes wrong |
| `state` and `tick` in a list | From the arenas' partitions, with a teacher's arenas placed in the home while its load allows | Copies in the index, which are stale; or a state "unavailable", which existing programs do not expect |
| A fork's key on a restored copy | 409 that names the earlier fork | Returning that fork, which [was wrong](bugs/experiments/bug-fork-of-reused-experiment-id.md) once the copy had other ticks |

A first draft rebuilt in one pass. It misses an arena whose ticket follows the scan of its partition, and whose reservation precedes
the earlier home's fence. `tests/model/directory.pml` finds that without the first pass. It has no violation in 2.2 million states with three
creations, or in 114 million with four (391 s). It models neither `keeps_running` nor restores.

The first version answered a fenced ticket with 503, on the guess that only a stalled gateway has one. But a new cluster's first creation
waits for its home's rebuild, which fences its ticket: 3 of 430 tests on real processes failed so. The gateway now takes a new ticket.

## Cost

Three alternating runs of `tickarena up` (12 partitions) on 3 cores of a machine with a load average near 100:

| Measure | 0.3.0 | Now |
|---|---|---|
| A teacher's creation, p50 | 2.2, 2.5, 3.0 ms | 4.2, 3.0, 3.6 ms |
| A teacher's list of 30, p50 | 1.3, 1.1, 1.2 ms | 1.2, 1.0, 1.2 ms |
| 2,016 creations by one admin from 32 clients, per second | 2,654, 2,600, 2,405 | 1,342, 1,749, 1,472 |

A creation takes three commits instead of one. With 100,000 arenas of the same owner its p50 was 2.3 ms, and after an upgrade from 0.3.0 that owner's
first creation succeeded 8.8 and 9.9 s after the start, against 3.5 s for a restart of 0.3.0 (two runs). 100,000 entries, one home's share of 48 million, take under
3.5 MB in a snapshot. No cluster of that size was run.

A creation without a key used to succeed while any partition had a leader, and now needs its owner's home. When two of six sequencers took
12 of 24 partitions down, half of the owners lost it. Exempting admins would leave arenas that a teacher account of the same subject does not list.

## Saves without a clock

A save without `last_tick` counted as a retry by the gateway's wall clock, so a corrected clock returned an old experiment. Saves now have
idempotency keys. Repeating one without a key is documented, so it stays, but only where monotonic clocks prove the age. The time at which a member
applies an entry is no proof, since a restart replays old ones. A connected leader's deadline in an earlier entry is, and it also holds after a failover.
libfaketime could not test this: no node became ready under it. The tests preload a `clock_gettime` of their own.
