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
the work of position corrections against gravity and springs. Rewinding positions would make the bound strict, but would leave a joint open
for good, so it was not built. The next attempt should bound the correction speeds of an island by the energy that it has.

## Ejection

A kinematic body has unlimited force, so the exact speed out of a wedge is unbounded. The guard caps it in an island that touches two immovable bodies.
Capping only in steps with a gain left 13 of 8,400 scenes above three times the kinematic speed; capping whenever that contact is loaded left none of 10,000.
The sweep uses uniform bodies: with mixed densities, falling or coasting heavy bodies wedge out light ones at up to 9 times that speed.

## Cost

With scalar loops, the clamp took 8% of the instructions of `field` and `classroom`, 3% of `scrum` and 6% of `pile`. The guard took 1 to 4%.
A kernel for its pass over the bodies has since saved 3.4% of `field` and 4.1% of `classroom`; see [engine-locality](engine-locality.md#cost).

With 2,500 balls pulled into one corner, beyond the limit on pairs, the clamp was 91% of a step of 84 ms. Rejecting neighbors by their
relative path first made that step 46 ms, with the same hash.
