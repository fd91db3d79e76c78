# Seams and corners

## Problem

A contact is a plane for a whole step, taken from the poses at its start. For a ball that nears the next tile's
corner that plane is a ramp, although the ball would never touch the corner: a hop of 13.7 m at 20 m/s. The same
stale normal gave wrong angles in oblique collisions. The one old test slid a box at 3 m/s.

## Options

I built the last three.

- **Merging static tiles, or ghost vertices,** needs upkeep on each creation and load, and does nothing for near
  misses or loose crates.
- **A narrow phase per substep** would repeat a fifth of the step three more times, and 8 cm per substep is still
  too far.
- **Sweep.** Newton's method on the distance, with the existing SIMD kernels, on the contacts that may close. It
  fixes near misses and angles. It cannot fix seams: a ball rests 0.04 mm deep, so it does hit the corner.
- **Seam filter.** A body that one contact keeps in front of a plane cannot touch what lies behind that plane.
- **Departures.** The plane also carried a ball past the end of a table, for up to 5.8% too much range.

## Wrong guesses

- Only approaching corners matter. A slow ball rolled down the corner behind it and gained 12% of 0.025 m/s.
- A disabled contact should not cover others. With 0.2 m tiles the third tile then threw a ball at 7 m/s.
- Either body may supply the reference edge. A sliding box's own edge tilts; version 2 prefers the static one.

## Cost

Shares of version 1's step on `field`, from profiles of both versions that ran at once on one core. Separate
timings on the loaded machine varied by more than the differences.

| Part | First | After |
|---|---|---|
| Sweep | 4.5% | 3.6% |
| Seam filter; then only for bodies with two contacts, and not between loose boxes | 2.8% | 1.5% |
| Contact solver; then skipping batches of open contacts | +1.4% | -1.1% |

Mean penetration on `field` rose from 0.55 to 0.61 mm. Correcting 5/64 of an overlap per substep instead of 4/64
gave 0.45 mm, and 7.2 and 8.2 mm on `scrum` and `pile` (version 1: 8.8, 10.7), for 3% more frame bytes on `pile`.
The maximum on `pile` is one body under the paddle: 197 to 281 mm over my variants, and 248 at the end, against 208.

Against db7d8ba on a quiet machine with AVX2, alternating, medians of six runs: `field` 0.281 to 0.339 ms, `scrum`
1.11 to 1.22, `pile` 1.45 to 1.59. The simulators on `school_day` (15 s, three runs) used 7.38, 7.82 and 7.81 cores
before, and 8.07, 8.31 and 8.48 after. I had tuned on AVX-512, where `field` cost 8% more.

I then removed a scatter and three gathers per body, the damping of undamped worlds and a mispredicted branch per
query, without changing a hash. In the shared-core profile with AVX2 that took `field` from +9.5% to +7% and `pile`
from +10.5% to +7%; `scrum` is at +4%. That profile had understated `field`, and I did not repeat the quiet runs.
`-mtune-ctrl=^inter_unit_moves_to_vec`, which makes g++ 12 load vector constants, gained 1.5 to 3.5% in one profile;
I left it out because it is a debugging option of one compiler.

The fix for [split impacts](engine-impacts.md#thresholds-that-split-an-impact) moved the maximum on `pile` from 248 to
177 mm, and the frames of `scrum` from 701 to 733 bytes. Neither is evidence of a real change. With the scenes' seed
set to 1 to 8, the means and ranges are:

| | Version 1 | Version 2 |
|---|---|---|
| `pile`: maximum penetration, mm | 231 (202-271) | 244 (152-391) |
| `pile`: frame bytes | 1,482 (1,466-1,505) | 1,550 (1,513-1,596) |
| `scrum`: maximum penetration, mm | 90 (73-119) | 73 (59-81) |
| `scrum`: frame bytes | 697 (659-814) | 715 (668-768) |

Six alternating runs of the final version on an idle virtual machine decided nothing, because its host was busy: `field`
took 0.27-0.46 ms at db7d8ba and 0.44-0.96 ms after, `scrum` 1.1-3.5 and 1.3-6.9, `pile` 1.4-4.4 and 2.0-6.5, and the
time of the hash varied with them. Ticks are deterministic, so I also took each tick's least time over repeated runs
(40 of `field`, 14 of the others) on a loaded machine with AVX2. The means of those were 0.241 and 0.254 ms, 1.06 and
1.10, and 1.38 and 1.44: 4 to 5% more.

A second idle machine contradicted that. With three processes of each commit at once, 18 runs each, the medians were
0.289 and 0.395 ms, 1.19 and 1.28, and 1.46 and 1.81; the fastest runs differed by 13, 8 and 13%. So `field` and `pile`
exceed the budget of 10%. I did not find why the methods disagree. The per-tick minima came from a separate driver, which
lacks the rest of the benchmark program, and they hide any greater sensitivity to contention for caches.

## KeySet or a library

`boost::unordered_flat_set` 1.81 is deterministic here, because nothing iterates. It was 1 to 2% of a step faster on
`field` and up to 1.5% slower on `scrum` and `pile`. But under steady insertion and erasure it rehashes, which fails
`SteadyStepDoesNotAllocate`, and its slots cannot be prefetched. KeySet stays.
