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
encoding time, which is also over its target. So scrum misses its 700 bytes by 5%.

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
