# Every member counts

## Problem

Release 0.1.0 demoted a voter whose process had exited, down to two voters, so that a second member could
restart without it. With five members, three kills 5 s apart left two voters that kept acknowledging. Wiping
those two, which five members are supposed to tolerate, lost about 8,100 acknowledged commands.

## Options

| Option | Outcome |
|---|---|
| Demote down to three voters | Reasoned: two of three commit while the third is cut off for a second, and both may be wiped. |
| Demote only in partitions of three | Reasoned: safe, since two of two is two of three. But it never helped with a silent host, and keeps a second rule. |
| No demotion | Chosen. [Restart markers](restart-markers.md) give back more availability than demotion gave. |

## Stored configurations with too few voters

A demoted voter is stored as a learner, like a node that is joining or leaving. Comparing the voter count with
the desired one would also stop a partition that is growing, and would make every leader wait for the cluster map.
So new configurations carry `has_all_voters`. One without it that has learners, is joint or has one voter is
*reduced*: its leader goes to the full size in one joint step and serves once that entry commits. Everything that
0.1.0 acknowledged is then on a real majority too.

The same fault had a second source that nobody had reported: after a forced recovery, the survivor served as soon
as one more node had joined, also with five members. It now takes the same path.

If a reduced configuration has so few voters that their majority may be damaged, recovery needs answers as if all
members voted. Applying that rule to the single voter after a forced recovery was a mistake: the joining learners
waited for the very members that had been given up, and four tests failed.

## Why the tests missed it

The random sweep set the demotion delay to an hour whenever it allowed two damaged disks, and the manual had a
sentence saying that a demoted partition of five tolerates one. Both were fitted to the implementation instead of
the promise. Spin only shrank three voters to two. Shrinking four to two, with two damaged, it finds the loss
after 4.1 million states; from five it had not finished after 15 minutes.

`tests/releases/0.1.0/demoted.tar.xz` was written by the 0.1.0 binary: all 21 partitions have voters 1 and 2, and
an experiment exists only on those two. The test opens it, wipes both, and replays the experiment.
