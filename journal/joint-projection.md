# Joints that the kernels cannot hold

## Problem

Linkages [regained energy](engine-invariants.md) when a joint opened in one step and closed against its load in later ones.
Joints open in islands with too many contacts for `MechanismSolver`, and after that solver fails within a step.

## Decision

`JointProjector` undoes the opening in the same step, by Newton's method on the linkage's poses, and then projects its velocities.
It covers both causes. A larger budget or contact limit would only move the threshold, so I did not try those.

The widest gap between two anchors in 120 steps, for 1,600 struck linkages from seed 500000:

| Tolerated growth of the error | 90th percentile, m | 99th | Over 10 cm | Regain over 2% | Projections |
|---|---|---|---|---|---|
| No projection | 0.046 | 0.76 | 110 | 2 | |
| 5 mm | 0.007 | 0.055 | 6 | 1 | 3,023 |
| 2 mm | 0.004 | 0.023 | 4 | 1 | 4,795 |
| 1 mm | 0.002 | 0.017 | 3 | 1 | 6,738 |

Of the 12 seeds that were known to regain over 2%, 3 still did at 5 mm and 2 at 1 mm. Abandoned mechanisms get 1 mm; for all mechanisms,
that braked a rotor with a slider at its limit by 65%. Other islands get 5 mm,
because the kernels' joints stretch by 2 mm under the loads of a classroom. A projection took 1.5 iterations, and under 1% needed a halved motion.

The kernels run beside the exact solver, and can diverge unnoticed. In seed 320179 they moved a resting link at 20 m/s in the substep in which
the budget ran out. That substep's motion is now limited to four times the kinetic energy of free motion, which took this seed's gain from 193% to 0.

## What it does not do

Projection alone is no bound on energy. Seeds 411710 and 420407 still gain 2.1 and 4.3%.
The gains that I traced came in single steps that began with closed joints, so the energy guard can reject them without leaving a joint open.
The projection ignores contacts, and `MotionClamp` follows it.
