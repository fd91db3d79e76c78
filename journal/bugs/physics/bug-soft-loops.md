# Linkages with loops sagged and gained energy

**Found by.** An independent review of engine version 3, as an energy gain. My sweeps found the sagging.

**How it showed.** A linkage with one redundant joint thrashed instead of resting. A light truss with a heavy load sagged
by over 2% of its length in 14 of 40 trials, and a platform on parallel rods lost up to 19% of its energy in 10 s.

**Cause.** One loop made every joint of its island 1,024 times softer, relative to its lighter body. Also, a joint's
first error was rounded to 1 micrometer before its other rows were made orthogonal, which a long lever amplified to
0.1 mm. When the solver then gave up, the kernels were unstable.

**Fix.** Errors keep a fraction of their last bit. Open branches stay rigid, and a joint in a loop yields in proportion
to its lever. A passive mechanism whose substep did not converge keeps no more kinetic energy than free motion gives.

**Failed attempts.** One lower compliance for all loops made redundant welds pull against each other and gain up to
71-fold. A compliance in proportion to mass still had one such case in 200. A cap on the compliance that was 16 times lower
doubled the gain of the expected failure below, from 0.20 to 0.40 m of height.

**Test.** `loop_properties_test.cpp`. Of 3,000 random linkages with mass ratios up to 200,000, 7 instead of 28 rise over
2% above their least energy, the worst by 16% instead of 68%. In those that I examined, a small body holds a far heavier
one on a long lever, and its joint springs back (`KnownError.SmallBodyOnLongLeversGainsEnergy`).

**Cost.** Changes engine version 3. docs/performance.md has the step times.

## Long levers

**Fix.** A joint in a loop stiffens with its load: its compliance times its impulse is at most 2 mm/s. The lever of the expected
failure gains 15 instead of 204 mm of height. Of 3,000 new random linkages with loops, 6 instead of 35 gain over 2 cm, the worst
0.19 instead of 1.07 m, and 369 instead of 407 lose over 2 cm.

**Failed attempts.** A bound of 0.3 mm/s left 0.7 mm for the lever, but 5 of 120 spinning bodies with redundant joints then lost up
to 15% of their speed. With 2 mm/s none of 960 loses 2%.

**Test.** `MechanismProperty.HeavyLoadOnALeverInALoopBarelySpringsBack`: all 20 seeds failed before. The expected failure remains.

**Cost.** Changes engine version 3. The step time of those linkages is unchanged.
