# Invariants of engine version 4

## Problem

Version 3 relied on contacts alone. A rover that drove into small bodies put one's center inside another in 90 of 200 scenes, and a
permitted force did so in 191. A prototype that rewound both bodies along their paths passed 8,000 scenes of balls and squares.
Wider sweeps (`random_scene.cpp`), with a floating-point checker of the interpolated paths, showed what it lacked:

| Sweep | Scenes | Prototype's failures |
|---|---|---|
| Projectile into a cluster; forces; motors | 150; 60; 60 | 4; 15; 2 entries |
| Kinematic wall or paddle | 200 | 30 entries |
| Projectile into a linkage | 150 | 2 regained 10 and 14% of their energy |
| Rover | 100 | 1 could not leave |

## Motion clamp

- **Retreat along the normal, not along the path.** Rewinding freezes a body that is pressed and sliding at once.
  Each body gives back at most its own approach, so the start poses remain a valid last resort after six retreats.
- **Frames.** Start poses are not valid against a kinematic body. A body that it reaches adopts its travel as a frame and passes that on.
  A static body or an anchor blocks the frame, and only then does the kinematic body move over a center.
  Pushing the lighter body forward was rejected on paper: a row of equal masses moves as a whole, or the corrections alternate.
- **Chords.** One chord in a turning polygon's frame misses entries, so their number follows the turn.
- **Velocities.** A clamped body keeps its momentum for the next step. But the kernels cap an impulse by the lighter mass, so a far
  heavier body would rest with a growing velocity. It gets an inelastic impact with the heaviest body along the loaded contacts behind.
- The clearance as offset edges extended 19 cm beyond a corner of 4°, and stopped a passing ball. Sharp corners are beveled.

The hinge that opened by 0.49 m passed at once at its one tested speed, but opened at 12 of 60 others. A whipping link follows a curve, so the straight sweep
missed its contact, and the clamp then moved that link alone. Refreshing the contacts of such links in each substep left 1 of 60. Returning the whole
linkage instead of one link left none. Gaps of 1,500 struck chains, in m, as median / 90th / 99th percentile:

| Speed, m/s | Version 2 | Version 3 | Version 4 |
|---|---|---|---|
| 3-20 | 0.011 / 0.15 / 0.41 | 0 / 0 / 0 | 0 / 0 / 0.001 |
| 20-40 | 0.11 / 0.47 / 0.62 | 0 / 0.037 / 0.57 | 0 / 0.012 / 0.24 |
| 40-60 | 0.33 / 0.65 / 1.4 | 0 / 0.26 / 1.1 | 0 / 0.17 / 0.77 |

## Energy guard

| Design | Result |
|---|---|
| No state; a tolerance of 2^-12 per step | An error that alternates became a brake: a rotor with a slider lost up to 49%. A slow drift passed: 2.6% on a sprung platform |
| A stored surplus since the minimum, with an allowance of 2^-7 | Both pass. It costs 8 bytes per body |
| Lifting is free up to the island's present overlap | 5 of 3,600 linkages gained over 2%, one steadily by 0.13% per step |
| A credit for a new body's overlap at its first contact | 3 of 7,200 scenes. A manifold from the middle of a step has a rewound separation, which counted as an overlap |
| That credit only before its first step | 3 of 4,800 linkages. In two, the velocities were zero but the bodies moved at 6 m/s: the warm start kept the kernels unstable |
| Clearing the impulses after a large excess | Fixed those two. Of 5,400 fresh linkages, 4 still gain 2.3 to 106% |

Treating springs as part of a clamped linkage changed none of those three. The guard can remove only kinetic energy, so what remains is
the work of position corrections against gravity and springs. [A reserve](energy-reserve.md) bounds that.

### Limiting the work of corrections (rejected; commit 4efd9ca9)

The two changes below reduced the failures among 5,400 fresh linkages from 6 to 2. That is not a bound.

**Cause.** In the four traced seeds, a joint first opens by 9 to 30 cm. `MechanismSolver` then closes it, and that correction does work against
springs (100195, 320179) or gravity (310643, 320336). The excess exceeds the kinetic energy, so the guard zeroes the velocities and discards
the remainder in every step. Leverage amplifies it: in 320179, closing 7 mm moved a body 63 cm in one step. Joints open in two ways:

- The island has more than 8 contacts plus one per joint, so only the kernels solve it (100195, 311296, 320336).
- The exact integration fails, usually by exhausting its budget, and the kernels' fallback is unstable (310643, 311580, 320179).
  In 311580, a failure in the last substep opened a closed joint by 63 cm.

**Changes.**

- *Work limit.* Before each interval, estimate the work of the corrections as the sum of reduced mass times last impulse times correction speed.
  Scale the speeds above 2 mm/s so that the work per substep is at most 2^-5 of the kinetic energy, plus that of lifting every body at 2 cm/s.
- *Truncation.* If the fallback changes a joint's error by over 5 mm, keep the poses and velocities of the last exact interval.
- *Final variant.* The fraction is 2^-7. Truncation also applies if the fallback doubles the kinetic energy, and in the remaining substeps of the step.
  It requires a completed first substep, a static body and no kinematic one.

Regained energy in 120 steps, in percent. The variants were tuned on these seeds, and the scenes are chaotic:

| Seed | 100195 | 310643 | 311296 | 311580 | 320179 | 320336 |
|---|---|---|---|---|---|---|
| Unchanged | 8.1 | 20 | 3.9 | 2.7 | 106 | 2.3 |
| Work limit | 0.05 | 2.5 | 0.49 | 0.03 | 1.7 | 0.02 |
| Work limit, 600 steps | 0.13 | 8.7 | 1.6 | 0.03 | 14 | 0.08 |
| Truncation | 8.1 | 0.07 | 3.9 | 0.18 | 42 | 0.12 |
| Both | 0.05 | 0.05 | 0.49 | 0.09 | 5.1 | 0.03 |
| Final variant | 0.05 | 0.08 | 0.28 | 0.09 | 0.00 | 0.01 |

The failures among 1,800 fresh seeds from each of 400000, 410000 and 420000:

| Seed | 401775 | 410480 | 411631 | 411710 | 420282 | 420407 |
|---|---|---|---|---|---|---|
| Unchanged | 7.6 | 2.9 | 2.5 | 2.1 | 2.3 | 3.2 |
| Final variant | 5.3 | < 1 | < 1 | 2.1 | < 1 | < 1 |

The final variant passed `physics_test` and `world_test`. With it, a loaded hinge that is 9 cm open takes almost 4 s to close. Its CPU cost was not measured.

**What remains.** Both failures come mainly from the kernels' corrections, which the work limit does not cover. In 401775, which has no gravity, they close
gaps of up to 45 cm against springs; the exact solver takes no joint that is over 10 cm open. In 411710, they lift an island of 4 joints and 60 contacts in one step.
So E4 requires neither gravity nor 9 links.

A limit on speed also only delays the gain, as the row of 600 steps shows: closing a loaded joint at rest must add potential energy. A strict bound
must therefore prevent the opening or leave the joint open. The next attempt should start with the two causes of opening.

## Ejection

A kinematic body has unlimited force, so the exact speed out of a wedge is unbounded. The guard caps it in an island that touches two immovable bodies.
Capping only in steps with a gain left 13 of 8,400 scenes above three times the kinematic speed; capping whenever that contact is loaded left none of 10,000.
The sweep uses uniform bodies: with mixed densities, falling or coasting heavy bodies wedge out light ones at up to 9 times that speed.

## Cost

With scalar loops, the clamp took 8% of the instructions of `field` and `classroom`, 3% of `scrum` and 6% of `pile`. The guard took 1 to 4%.
A kernel for its pass over the bodies has since saved 3.4% of `field` and 4.1% of `classroom`; see [engine-locality](engine-locality.md#cost).

With 2,500 balls pulled into one corner, beyond the limit on pairs, the clamp was 91% of a step of 84 ms. Rejecting neighbors by their
relative path first made that step 46 ms, with the same hash.
