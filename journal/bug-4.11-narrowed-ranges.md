# Property tests had been narrowed after failures

**Found by.** A review of the tests.

**How it showed.** 54 expectations failed with 15 times the seeds, although three ranges had been narrowed. Bodies
without restitution rebounded from stacks.

**Cause.** The causes of bug 4.8, contact geometry from the start of the step, rounding of weak forces, and the cap of
100 rad/s on small balls. The contacts of a pile acted as a trampoline.

**Fix.** The mechanism solver, geometry from the middle of the step, dithered forces and travel, and a cap on the rim
speed alone for balls. A landing on a resting pile is solved with its supports. The ranges of hinges, rolling balls and
balls on loose crates are restored. The rebound tests sample the first step after the impact, because a later sample
could follow the next landing.

**Test.** All `*_properties_test.cpp`. With 15 times the seeds, 19 expectations fail: 11 for very uneven double
pendulums, 4 for chains (up to 7.8 mm), 2 for arms that stay awake, a rebound of 36 mm from a stack, and elastic boxes
that lose 5% of their energy.

**Cost.** Engine version 3.
