# The cost of engine version 2

> This entry describes code that was not merged. Its figures, names and fixes do not apply to any release.

## Problem

Version 2 may cost 10% more than 0.1.0, and timings on busy machines had ranged from 4 to 37% more. I ran all builds of a
comparison at once on one core and read their CPU time; for `tickarena-bench physics`, a preloaded `clock_gettime` returned the thread's.
Repeated comparisons agreed within about 3 points. The excess was 7 to 11% on the three scenes, and 10 to 15% on replicas.

## Changes

The profile is flat: the encoder has 15% and the contact solver 10%, and nothing else over 5%. Replicas with 30 or 300 rovers:

| Change | 500 bodies | 4,600 bodies |
|---|---|---|
| Bodies without constraints run their substeps in registers; hash in 64-bit words; ids in an array of their own; searches without branches; one division per force | -6% | -10% |
| Prefetch the frame models again after the step | -3% | 0 |
| Prefetch each rover's mass; skip open batches in the last pass; a cheaper mixer | about -4% | 0 |
| Boxes that anticipate 8 steps instead of 4, with a margin of 2 cm | -1% | -3% |
| The contact batch keeps its pairs' addresses | -2% | -1.5% |

I did not separate the changes within a row. The scrub now reads 16 adjacent bodies instead of 10 on 30 pages, for about 2% on an arena with two rovers.

Without gain:

- **Probing three slots of the pair table without a branch** made `pile` 4% slower.
- **Boxes for 12 steps** gained 1% on `field` and lost 5 to 8% on `pile`.
- **Deferring impacts in every relax pass** saved about 1% and changed nothing else measurably.

## Penetration and frames

Single runs are chaotic, so these are means over six seeds of the scenes. A pinched body's push-out was capped at 3 m/s, which made the maximum on
`pile` a matter of chance.

| Variant | `pile`: maximum, mm |
|---|---|
| Before | 269 |
| Stiffer beyond 6 cm | 283 |
| And a cap of 5; 8 (chosen); 12 m/s | 164; 134; 152 |

On damped floors the stiffening starts at 2 cm. That takes the maximum on `scrum` from 67 to 47 mm and on `field` from 24 to 20 (version 1: 35), but the frames
of `scrum` from 704 bytes (682 to 741) to 709 (690 to 764); version 1 needed 697 (659 to 814). I tried it because the benchmark's own seed had a maximum of 29 mm on `field`,
against version 1's 26. On `pile` it would cost 5% more bytes. With version 1's stiffness `scrum` needs 698 bytes, but the mean penetration on `field` rises by 11%.

## A floor full of linked bodies

`tickarena-bench replica --workshop` puts 5,000 bodies on a floor that has room for 2,000: 41,000 pairs and 27,000 contacts. Each removal made the
stepper walk the joints of every pair, which was 13% of a tick. A bit per body now says whether it has a joint that disables a collision.

My cap of 8 m/s on the push-out made that heap boil: frames of 4,500 bytes in a cluster, against 2,500 in 0.1.0. Floors got a cap of their own:

| Cap, m/s | 3 | 2 (chosen) | 1.5 | 1 |
|---|---|---|---|---|
| Mean frame of 1,000 ticks, bytes | 2,237 | 1,915 | 1,723 | 1,481 |
| `scrum`: maximum penetration, mm | | 47 | 83 | 153 |

Two shortcuts for such a floor failed, and were never landed:

- **Fewer pairs per body.** The refused bodies searched again in every step, and the slowest second went from 6.9 to 9.4 ms per tick.
- **Half the solver's passes.** It saved 1 to 4%, because the heap grew livelier and its frames by a third.
