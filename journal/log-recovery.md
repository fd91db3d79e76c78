# Recovery from an old, empty or damaged disk

## Problem

Raft assumes that a member remembers its votes and acknowledgements. A member on an older copy of
its disk does not, and cannot tell. The starting design: after every start, ask the peers, adopt the
highest term and the best log, and spend the vote. It had been tested for three fixed members only,
and came with four schedules that break it for five members or changing ones.

## A floor instead of the best log

Adopting the best log means copying entries, and perhaps a snapshot, from a peer that is not a
leader: a second replication path that runs only in rare cases. But the log matters for one thing,
which is whom the member may vote for. So it adopts only the best *position*, votes as if it held
that log, and gets the entries from whoever is elected. Three cases needed care, all found by
reasoning before the first run:

- A leader sends while it syncs, so its answer can name entries that a power loss then removes
  everywhere. A floor at those entries would block every election. The floor is therefore not stored,
  and a member without a leader asks again and may lower it.
- A learner can hold the longest log but cannot be elected, so only voters' positions count.
- A member below its floor reports itself as not recovered, so that it does not vouch for others.

Since every start spends the vote, the vote itself is never written to disk.

## Responses that outlive their disk

With five members, A acknowledges an entry, is wiped, and recovers from three peers that lack it.
The leader then adds a third acknowledgement to A's old one. Votes have the same race, and so do
recovery answers when two members are damaged in turn.

| Option (reasoned, not built) | Why not |
|---|---|
| Crash vectors: responders pass on the incarnations that they have seen | Random incarnations have no order, so a stale vector entry cannot be told from a fresh one without asking again anyway. |
| Recovery raises the term | Every restart of a follower would cause an election. It also cannot outbid a candidate that it has not heard from. |
| Recover only through the leader | No cold start, and it does nothing for votes. |

What we built is the "ask again" by itself. Each response has a stamp that changes when its sender
restarts or learns of a restart; any change voids the round. `ResponseRounds` is about 50 lines and
serves commits, elections, recovery and linearizable reads. Three members do not need it, but one
rule for all sizes means that it runs in every test. A pre-vote delivers the stamps, so a normal
election pays nothing.

## Membership

A recovering member evaluates its answers under the latest configuration of the best log that it
hears of, and removed members answer from a tombstone. That covers the design's schedule. One more
came up while writing the fault generator: all initial members are replaced, later wiped, and told
by the cluster map to create the partition. They would all answer each other. So when most voters
have an empty log, the desired voters must answer too.

A forced recovery can abandon entries that other members have applied. Truncating cannot undo that,
so it starts a new generation of terms and the others discard their logs.

## Bugs

| Found by | Bug |
|---|---|
| Sweep: 44 of the first 3,200 seeds | A learner named only by an uncommitted configuration was invited by members that had the entry and removed by those that did not. Each of its starts changed every peer's stamp, so no recovery ever finished. A removal older than an invitation is now ignored. The stamps turned a harmless flap into a livelock, which I had not foreseen. |
| Scenario test | A member abandoned by a forced recovery applied its old entries while it waited for answers. |
| Reading the code | Such a member wrote the new generation's term to the WAL before its tombstone. After a crash in between, its old log looked current. |
| Spin | Two leaders in one term, but the fault was the model's: a wiped voter kept its right to repeat a vote. |

After the first fix, 64,000 further seeds passed, spread over four revisions of the code; the last
12,000 ran on the final one. Each is 20 s of overlapping faults, then healing and a demand for
progress.

## Do the tests notice?

Each row is one bug planted in the C++ code.

| Planted bug | Failing seeds of 500 | Failing scenario tests |
|---|---|---|
| No sync in the WAL | 191 | 5 |
| Read without a quorum | 123 | 1 |
| No floor | 111 | 3 |
| Recover under the member's own configuration | 69 | 3 |
| Trust a disk that is not empty | 43 | 6 |
| A majority of answers is enough | 37 | 3 |
| Acknowledge before the sync | 8 | 2 |
| No stamps | 0 | 1 |
| No tombstone | 0 | 1 |
| Failed sync ignored | 0 | 1 |
| Vote not spent | 0 | 0, then 1 |
| No joint configuration | 0 | 0, then 2 |

I expected the random sweep to find nearly all of them. It misses the five that need several precise
steps, and two survived everything until `raft_member_test.cpp` and the planner tests were added. A
clean sweep is therefore weak evidence for those safeguards. Spin finds a violation without stamps,
tombstones, the spent vote or joint consensus within seconds.

## The model

The first version did not finish for five nodes. It became usable by bounding which nodes may
campaign and restart. Keeping only the best answered log instead of one per peer saved about 12% of
the states.

| Bounds | States | Result |
|---|---|---|
| 3 nodes, 2 terms, 2 restarts | 1.6 million | No violation |
| 3 nodes, 3 terms, 2 restarts | 11 million | No violation |
| 3 nodes, 2 terms, 3 restarts | 17 million | No violation |
| Demotion to 2 voters, 2 restarts | 5.5 million | No violation |
| One voter replaced, 1 restart of any node | 12 million | No violation |
| Two voters replaced, the remaining one restarts | 18 million | No violation |
| 5 nodes, 1 restart, one or two candidates | 3.4 and 3.8 million | No violation |
| 4 nodes, 2 damaged at once | 31 million | No violation |
| 5 nodes, 2 damaged at once | | Did not finish in 20 minutes; only the seeded runs cover it |
