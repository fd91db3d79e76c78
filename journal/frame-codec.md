# Frame codec

## Problem

A 5,000-body arena must fit in 700 bytes per tick (2,000 for the pile), with tables that are not
fitted per scene, a join snapshot of 60 KB, and hash plus encode under a quarter of a 0.5 ms step.
The prototype (dead reckoning with implicit velocity) reached 552 / 609 / 1,500 bytes of payload, but
with tables fitted per scene, a 90 KB snapshot, and a pass over all bodies.

Until the stepper existed I measured on Box2D 2.4.1 trajectories of the same scenes (ticks 300 to
1,200). They are more agitated than the Box2D 3 ones behind the prototype's figures, so the two sets
of byte counts are not comparable. Sizes include the 22-byte header.

## Decisions

**Adaptive probabilities instead of tables.** Every model starts at 1/2 and is part of the view.
Nothing can be overfitted. The cost is 4.4 KB of state per view, hashed every tick and sent in every
snapshot: a 200-body snapshot is 5.3 KB.

**Anchors on a grid.** The prototype integrated a 2^-20 m position every tick, and all those low bits
went into the snapshot. Here an axis stores the grid point (1/1024 m) of its last correction, a 16-bit
velocity and an age, and the position is a table lookup away. Snapshots: field 53 KB, scrum 52 KB,
pile 57 KB, with no keyframes and no rounding step.

**Resting bodies leave the coded set.** The stepper says when a body falls asleep; the frame then
carries its pose to 0.5 mm. An awake body does not rejoin until it has drifted 4 mm. Since every
awake body's exact pose is an input of each tick, the encoder needs no state beyond the view, and
one snapshot format serves viewers and checkpoints.

**The view hash reads the moving bodies wholesale** (32 bytes each, XXH3) and keeps a sum for the
rest. I first planned a fully incremental hash over anchor ticks, but an age that saturates needs
a state transition to stay consistent with snapshots. XXH3 is 7% of the codec's time, so it was not
worth it.

## Predictor parameters

Mean bytes per tick, one change at a time from: step 4 (position) and 6 (angle), decay 33/1024 for
dynamic bodies, gain 1/min(age, 32).

| Change | field | scrum | pile | classroom |
|---|---|---|---|---|
| none | 622 | 672 | 1,934 | 48.1 |
| position step 3 | 650 | 714 | 2,054 | 49.4 |
| **position step 5** | 616 | 647 | 1,855 | 47.7 |
| position step 6 | 791 | 676 | 1,836 | 53.3 |
| angle step 5 / 8 | 629 / 667 | 680 / 696 | 1,962 / 1,923 | 48.5 / 49.4 |
| decay 15 / 55 | 763 / 795 | 679 / 691 | 1,947 / 1,931 | 52.8 / 53.9 |
| rover decay 8 | 626 | 671 | 1,934 | 48.4 |
| gain x0.78 / x1.17 | 629 / 632 | 681 / 671 | 1,955 / 1,929 | 48.5 / 48.5 |
| age cap 16 / **63** | 635 / 618 | 675 / 674 | 1,940 / 1,933 | 48.6 / 48.1 |

Step 6 starts the limit cycles that the prototype warned of. The decay is the one constant that
knows a scene: 33/1024 per tick is the floor damping of 2/s. With a mismatch of a factor of two the
field costs 23 to 28% more; the undamped pile does not care.

## On the real stepper

Its scrum is livelier than Box2D's: 1,020 corrections per tick, at all ages. I tried these in an
entropy model of the codec, on dumped trajectories. Mean bytes per tick, each change alone:

| Change | field | scrum | pile |
|---|---|---|---|
| none | 603 | 733 | 1,595 |
| **extrapolate for 127 ticks instead of 63** (with a saturation context, later dropped) | 580 | 733 | 1,594 |
| **angle step 7** | 601 | 728 | 1,575 |
| speed and sign of the velocity as contexts (8 times the correction models) | 595 | 721 | 1,565 |
| a running activity level per body as context | 600 | 729 | 1,576 |
| ages of the other axes as context | 600 | 729 | 1,586 |
| adaptation shift 7 | 601 | 732 | 1,592 |
| nearest admissible correction instead of the smallest | 632 | 743 | 1,654 |
| larger steps for old axes | 610 | 732 | 1,596 |

On top of the two in bold, a gain of 0.8 at age 1 saved 2 to 5 bytes and was kept: 574 / 724 / 1,569
in the real codec. The sign of the previous body's correction as context saved 9 on scrum, but only
because neighbouring ids start as neighbours. Correcting an axis early, when its body has an event
anyway and its error is growing, saved 17 on scrum, but needs the previous error as encoder state;
without that state it saved 4. All of them together would reach about 700 before framing, at a cost in
encoding time, which is also over its target. So version 1 missed scrum's 700 bytes by 5%.

## A fault hook that outvoted the truth

Simulation seed 1155 delivered a frame that failed its view hash. `inject_corruption` moved a body
by a fixed 1 m, and two replicas of a small arena drew the same body: two identical wrong frames are
a majority. The displacement now depends on the seed.

## Speed

Field, 2,571 moving bodies, median microseconds per tick, alternating runs on a shared machine
(slow run / fast run of three):

| Version | Encode | Decode |
|---|---|---|
| One pass, branching on each coded bit | 131 / 100 | 87 / 69 |
| Separate passes that append to lists unconditionally | 120 / 92 | 97 / 80 |
| The same, with selections forced to masks | 107 / 84 | 72 / 53 |
| The same at -O3 | 105 / 82 | 72 / 52 |

Wrong guess: that `bit ? a : b` would compile to conditional moves. GCC 12 threaded the jumps
through the range update and the model update, so the passes alone made decoding slower. An empty
`asm` on the mask stops that. The passes cost 4 bytes per tick, because an axis flag can no longer
use the size of the previous axis's correction as context.

In WebAssembly (Node 20), decoding took 0.11 ms on field and 0.21 to 0.23 ms on pile; on the real
stepper's frames, later, 0.06 and 0.15 ms.

Encoding the real field takes 68 to 76 us in a loop of its own, but 135 us between steps, where it
includes gathering the poses and starts with cold caches. The step turned out to be 0.19 ms instead
of the estimated 0.5, so hash plus encode is far over a quarter of it. It is 0.5% of a student's wait.
What remains is about 7,800 dependent binary decisions per frame; fewer would need multi-symbol
coding, which I did not try.

To check docs/frames.md I wrote a throwaway Python decoder that follows the page; it reproduced the
view hash of a snapshot and 299 frames with every shape, joints and property changes.

## Version 2: scrum under 700 bytes

I dumped the benchmark's poses and wrote an entropy model that matched the real codec to 1 byte on
the three large scenes. Mean bytes per tick, each change alone:

| Change | field | scrum | pile |
|---|---|---|---|
| version 1 | 579.6 | 718.5 | 1,606 |
| **speed as context of the axis flags** | 577.7 | 714.3 | 1,594 |
| **speed and sign of the velocity as context of the sign** | 577.1 | 712.3 | 1,594 |
| **the previous correction's sign as context of the sign** | 579.6 | 712.6 | 1,598 |
| speed as context of the event flag (on the hottest loop, so not adopted) | 574.4 | 716.3 | 1,594 |
| the earlier axis's reversal as context | 579.1 | 718.5 | 1,606 |
| the previous three bodies' event flags as context | 579.7 | 717.8 | 1,593 |
| correct an axis early at 90% / 70% of its tolerance | 578.9 / 600.2 | 716.5 / 731.6 | 1,610 / 1,642 |
| first position step 6 | 613.8 | 714.2 | 1,574 |
| first position step 6, only when not reversed | 577.6 | 712.2 | 1,584 |
| **first position step 6, with 60% of the gain on reversals above age 4** | 573.0 | 709.6 | 1,574 |
| **later angle steps 9** | 579.0 | 718.3 | 1,598 |

Wrong guess: that step 6 itself causes the limit cycles. They come from the velocity gain, which was
tied to the step. A reversal mostly undoes the previous overshoot; with less gain there, the anchor
can move by more of the 8 mm window. Coordinate descent on offset and drift, jointly over the three
scenes, gave 560 / 699 / 1,530 without the new contexts and 556 / 685 / 1,500 with them. I merged its
three age groups into two: **556 / 686 / 1,502** in the real codec. The header is unchanged.

These 16 constants are fitted, though not per scene. Scenes that the descent never saw, with 900
ticks of random commands:

| Scene | Version 1 | Version 2 |
|---|---|---|
| chains, 2,000 bodies | 585 | 557 |
| maze, 2,000 bodies | 115 | 113 |
| generated pile of 4,700, including its fall | 2,526 | 2,323 |
| generated field of 4,700 | 184 | 180 |
| demo | 89 | 87 |

The cost: the models grow from 4.4 to 7.2 KB, a snapshot by 0.5 to 1.6 KB, and the pile encodes about
a tenth slower relative to its step.

## Hash plus encode against the step

Three alternating runs on pinned cores of a loaded machine, in which the step itself varied by half.
Encode in microseconds, then hash plus encode as a share of the step. Each row includes those above.

| Change | field | scrum | pile |
|---|---|---|---|
| none | 116-135, 59-72% | 179-251, 26-32% | 315-358, 36-37% |
| Read poses in an inlined loop, without computing velocities | 97-147, 63-66% | 154-188, 24-27% | 288-321, 28-30% |
| A cursor instead of two hash lookups per body; ages in one addition | 90-131, 47-75% | 135-168, 24-25% | 226-242, 20-27% |
| Version 2, and XXH3 with AVX2 | 95-131, 54-63% | 140-150, 22-23% | 202-297, 21-24% |

AVX2 alone took the state hash from 26 / 43 / 52 to 24 / 37 / 38 us. Other runs of the final code
gave up to 26% on pile, so it has no margin.

Tried without a gain: separate branch-free passes that compute and apply the corrections, together
with deferring the lookups of resting bodies (field 121-131 before, 128-130 after). Compiling the
encoder for AVX2 and BMI2 gave 0 to 7%, within the noise.

Field misses by more than a factor of two. A quarter of its step is 47 us, and the state hash takes
18. The range coder's dependency chain, about 6 cycles for each of 7,800 decisions, is an estimated
12 us. That leaves 7 ns per moving body to read, predict, test, correct and hash it. The profile of
the motion encoder is flat: about 37% event flags, 28% corrections, 19% matching poses to bodies and
15% axis flags. I expect that it needs a structure-of-arrays predictor in SIMD and run-length coded
event flags, and did not try them.

## Checkpoint copy

The copy was mostly page faults: glibc returned each freed copy to the kernel. With a trim threshold
of 16 MiB the median of ten copies is 0.11-0.24 / 0.17-0.21 / 0.20-0.40 ms. The maximum did not
improve (0.8-1.0 / 0.9-1.5 / 1.1-1.7 ms, and 2.6 ms once), because a copy into a heap that has no
free pages yet still faults. Not tried: a copy without the derived arrays, which `save` does not read.
