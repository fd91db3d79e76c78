# Why the simulation missed data loss, and what replaced it: additions

> This entry describes code that was not merged. Its figures, names and fixes do not apply to any release.

## Large sweeps

At 36f88df, 10 of 100,000 seeds from 40,000,000 failed, all after a forced recovery. db28e52 fixed three, and there 2 of 30,000
from 50,000,000 failed. A seed reproduces only on its own commit, so each cause has a scenario test.

| Seeds | Failure | Cause |
|---|---|---|
| 40025465, 40029003, 40045370, 40073962, 50007212 | A lost arena's id is reused | An uncommitted creation |
| 40066354, 40068394, 40091027 | The worse log wins, or a member stays unready | The generation began too early |
| 50010449 | A student's view stays `full` | One router was full and the other draining. The second accepted viewers, but the first named no draining router, so each new client waited for the retry time. Standby connections, the first suspect, had no part |

With these fixed, 56,000 seeds and 9,600 of each forced recovery schedule passed at 5e0857a. A quarter of the students
send their commands through a gateway there, in protocol version 1. At 89aa01b, with early stepping, all 100,000 seeds from 70,000,000 passed.

The schedule had found a reused id only if both creations were answered. It now compares every answered id with its arena's name, and
cuts survivors off with creations in flight. With the allocation removed, 1 of 400 seeds fails, which is too rare for a planted bug.

## A learner that received snapshots forever

Of 100,000 seeds from 80,000,000 at b111100, only 80020294 failed: a new member never became a voter. It installed 25 snapshots in
30 s. Each transfer took over a second, and the leader had meanwhile compacted the entries that followed it. The
simulation's small log limits make that likely; with the defaults it needs a slow link and snapshots that the WAL's size forces. A leader now keeps up to
16 MiB of entries that a responsive follower has yet to be sent.

With that fix (7c683ea), 1 of 100,000 seeds from 100,000,000 fails, and is not diagnosed. In 100069893, the `repaired` checker finds
sequencer-2 ready while `blobs/2/0/10002.record.1` is corrupt. The node had declared that blob lost, which does not block readiness, and
restored it 2 s later. So either the loss was declared too early, or the checker must allow it. A seed reproduces only on its own commit.
