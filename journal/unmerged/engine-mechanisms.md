# Mechanisms in engine version 2

> This entry describes code that was not merged. Its figures, names and fixes do not apply to any release.

## Problem

Version 2 passed the experiments that it had been written against, after three of their ranges were narrowed. I restored those
ranges and wrote 22 new experiments before changing anything. Fourteen found errors. With three times the seeds:

| Experiment | Failed checks | Example |
|---|---|---|
| Hinged ball on a circle | 24 | 70% too slow after 10 s at 52 rad/s |
| Welded pair that spins | 26 | 39% too slow at 24 rad/s |
| Two loads on a light beam (Atwood) | 51 | Twice the speed |
| Heavy bob on a light chain | 38 | Period 5% too long |
| Heavy block on a light one | 162 | Sinks 4 cm and never sleeps |
| Energy of a spring, from position and velocity | 86 | 4% off at 3 Hz |
| Tipping rod; ball on a dome | 44; 49 | 2.4% of the energy; 7% of the speed |
| A dozen narrow boxes dropped across seams at once | 69 | 8% too high, 5 rad/s |
| Weak motor; weak force | 27; 9 | 30%; 7% |
| Small disc on a slope | 9 | Stays at 100 rad/s, 71% too slow |

Three more failed mostly by their own fault: the double pendulum's lower bob hit the pivot, the ballistic pendulum derived a speed
from a height of 3 um, and a glider was expected to keep 0.02 mm/s. In a crowd of boxes I allow a spin of 0.005 rad/s per m/s of impact, not 0.01 rad/s:
they rock by 0.01 degrees for four steps.

## Options

The causes were two iterations per substep, soft joints, a velocity that is half a substep ahead of its position, contact geometry
that is a step old, and rounding. I built the last option.

- **More iterations.** Gauss-Seidel needs about as many as the mass ratio times the length of the chain.
- **A second engine for small worlds** would repeat the narrow phase, the joints' rows and the impacts.
- **A solver that follows the kernels** and overwrites their results for small islands. It reuses all three, and when it fails, the
  kernels' results are already there.

`MechanismSolver` is RATTLE: bodies move at their mean velocity, Newton's method closes the joints at the new poses, and half of
each impulse turns with its row. `DirectSolver` factors the rows that are not at a bound, in Q31.32. A 2.9 rad pendulum keeps its
energy to 0.001% over 20 s on a rod, and to 0.2% on a hinge. Impacts use the same solver for each connected group that four iterations
do not settle.

## Failures

| Symptom | Cause | Change |
|---|---|---|
| Hinges at 50 rad/s still drifted by 3% | A tolerance of 4 um in a row scaled by the lever is 30 um at the anchor, which makes a torque | 1.5 um, and the remainder feeds the next substep |
| Straight bridges gained up to 80% of their energy | A rigid straight chain has no bound on its tension | Loops get a compliance of 2^-4; 2^-5 passed too, 2^-7 did not |
| A jammed chain exploded, once in 360 trials | I had kept solving after Newton's method diverged | The kernels take over for the step |
| A whipping chain gained 3.5%, twice in 1,500 | The kernels took over with their own stale impulses | They get the solver's; none in 1,500 |
| The same with the limit on impulses at 250 instead of 120 m/s | The lighter body vibrates faster than a substep | Five failures in 1,500, so 120 stays |
| A heavy block never slept | Correcting a quarter of a rounded overlap is a limit cycle | A sixteenth |
| Narrow boxes still spun | Solving the normals at fixed friction converges as slowly as before | Friction rows join the factorization |
| A small box at 19 m/s turned by 45 degrees in a flat impact | The displacement was clamped after each of its two points | It is clamped after their sum |
| A grazing ball rebounded from a seam, once in 6,000 | The sweep stopped 0.1 mm early, at the corner | 2 um in small experiments |

Geometry from the middle of the step fixed the rod, but made the dome worse: the ball bounced off a plane that it would never have reached. Open contacts
needed that geometry too, which left 2.6%, and the rest went once the rows turned in each half substep.

Travel, forces and motor torques are now dithered. A circle's spin is limited only by its rim speed.

## The old tests

Seven of the 54 failures at 15 times the seeds were the test's: it sampled a rebound of 2.1 to 2.6 mm up to 23 ms after its
top, and such a body has landed again by then. It now samples the first step after the impact, and checks the spin of every
rebound. The wheel's radius stays at 3 m, because a motor of 30 kN m cannot bring a larger one to speed at once.

## Cost

A tick of `tickarena-bench replica --kind pile --rovers 4` with a few bodies, in us:

| Bodies | 10 | 30 | 60 | 150 |
|---|---|---|---|---|
| Before | 10-14 | 16-20 | 24-31 | 44-56 |
| Every island, up to 128 contacts in the world | 162 | 257 | 162 | 98 |
| Islands of up to 8 contacts (2 without a joint or uneven masses), up to 64 in the world | 39 | 46 | 44 | 58 |

I then allowed 5 contacts instead of 2, because rounding in the kernels made a row of gliders 0.3 mm/s too slow. The final ticks take 35, 35 and 49 us with 10, 60
and 150 bodies, against 6, 18 and 33 in 0.1.0. Top views
have a damping of 2/s and no mechanisms, so the standard workloads pay nothing.

I also ran every property test beside 70 sliding boxes, which ends a small experiment. Only the rod, the dome and a heavy ball that lands on a
light block without restitution (5 cm of rebound) failed.

## A heavy ball on a light block

A later check on a cluster made that last error larger: beside 70 sliding boxes, a ball without restitution rebounded by 6 cm from a drop of 0.5 m,
and by 39 cm from 3 m at 300 times the block's mass. A side view with a class in it can have that many contacts. Up to 512 contacts, the impact solver now
takes an impact whose bodies touch no other dynamic body, and includes their supports. All 600 trials stay within 2 mm. In one run each, with both builds
on one core, piles of 60, 150 and 300 bodies took 6% more, 3% less and 2% more CPU time.

With 10 bodies, `DirectSolver` has 60% of a tick, spread over substitution (18%), sweeps (15%), factoring (19%) and applying impulses (9%). I found no
redundant work whose removal would keep the hashes, and changed nothing there.
