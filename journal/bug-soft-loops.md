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
