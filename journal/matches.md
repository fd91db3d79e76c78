# Matches

## Problem

A teacher could not hold a graded lesson or a public match. A referee script could count goals, but no page showed its score and no replay held it.
With one link per team, 158 of 300 students started in the opponents' half.

## Decisions

| Question | Chosen | Rejected |
|---|---|---|
| Where rules run | Bounded data in the world, evaluated in integers after each step, so replicas verify the score like any pose | A referee process: its score is outside the hash, and arrives 1 to 3 ticks late. Scripts on servers: unbounded |
| How viewers get the score | The view's extension sections, which clients of 0.3.0 ignore. The clock is sent as its start step, so an ordinary frame gains 0 bytes | A second message type, which would need its own resync. Polling: 20,000 spectators |
| Layout | 128 sections of players and 16 of events, because a frame repeats a changed section in full | One section: 3 kB per goal with 300 players |
| Floor sensors | A function of pose and zones in the SDKs' shared core | Sensor messages from routers |
| A link's team | The leader logs `claim_team_rover` for `claim_rover`; no client may send it | A claim in the token: older nodes would ignore it |
| Names | Outside the hash, so they can be withdrawn. A logged `announce_names` makes viewers fetch them, within a random 10 s | Names in the world |

A body's path is sampled every 1/16 m, so a ball at 60 m/s cannot skip a goal of 0.1 m. `end_round` and `return_rovers` act last, so two goals in one step both count.
A correction names its round, because it may arrive after the next start.

## Cost

`tests/cost/run`: `team_event` with 300 rovers at 10 commands/s and 100 balls, 120 ticks, callgrind. A first plan compared the template with and without its match,
but returned balls change the trajectories, and with them the solver's cost. So the goals are moved to where the balls pass and return none, and the run asserts equal engine hashes.

| | Instructions per tick | Bytes per frame |
|---|---|---|
| Without rules | 1,567,140 | 192 |
| Rules, as first written | 1,652,980 (+5.5%) | 199 (+3.4%) |
| Players' sections encoded only if a player changed | 1,615,982 (+3.1%) | The same |

The rest is the zone tests (21,000), hashing the state (8,000) and one search per command (5,000). Routers forward the same bytes to each spectator, so their number does not change the ratio.
Arenas without a match keep their hashes, and `classroom_tick` is within 0.1% of its earlier count.
A line zone remembers each body's last segment, since `line_following` has 255; that change was not measured alone.

Not cheap: a `stay` rule that scores all players changes every section, about 10 bytes per player and period. `sumo` does so for 16.

## Tests

- The starter programs are closed loops, and the tests give rounds an hour. A loaded machine makes them longer, but no assertion has a time in it.
- Killing nodes "during a goal" by watching a ball would be a race. The fault test's ball scores in every third step instead, which also gives an oracle: the score is the clock divided by 3.
- Chromium rasterizes in software here, so the tests limit pages to 4 frames per second.

## What failed

The WebAssembly build failed on `kFields`, and the partial specialization was blamed. The cause was a specialization in one source that another source used, which only the unity build hid.
