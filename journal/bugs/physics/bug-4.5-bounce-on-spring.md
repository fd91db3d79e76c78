# A bounce on a sprung platform added energy

**Found by.** An independent test of the world, on a real cluster.

**How it showed.** A ball dropped from 1 m reached 3 m.

**Cause.** Probably two things, which I did not separate: the velocity of a sprung body was half a substep ahead of its
position, and an impact displaced it within the substep.

**Fix.** Springs are integrated with velocity and position at one time, and a sprung body bounces at the start of the
substep.

**Test.** `MechanismProperty.BounceOnASprungPlatformAddsNoEnergy` and `PendulumKeepsItsEnergyOverManyBouncesOffAWall`.

**Cost.** Engine version 3. Any jointed body bounces up to 1/240 s early: 6 cm of position at 10 m/s for a
pendulum.

**Sliders** on a static rail without a motor now bounce at the exact time, because their paths are straight
(`SlidersOnARailBounceAtTheExactTime`, which was off by up to 12 cm; `ElasticSliderOnASlopingRailKeepsItsEnergy` guards
the energy). The failed attempt for other joints is in bug-4.8-joints-lose-energy.md.

bug-pendulum-bounces-early.md fixed the early bounce for pendulums (`PendulumBounceProperty.PendulumBouncesAtTheExactTime`).
`KnownError.BodyWithTwoJointsBouncesEarly` shows what remains.
