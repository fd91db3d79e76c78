# A pause made a program skip a movement

`durationTicks` counts steps, but `waitForTick()` counts ticks, which continue in a pause. After a pause of 3 s, the first side of
"Drive a square" was 0.1 m instead of 2 m. Its `turnLeft(π)` also turned by 0, because it steered by the sine of the error.

`waitForTick()` keeps its meaning, since programs poll a paused world with it. `waitForSteps()` uses the world's step count.
A count that the client derived from frames missed a single step while all bodies slept, and misjudged a pause that a snapshot skipped (W6).
A count in each frame, or in the view hash, would break every existing decoder. So it travels behind the bytes that the range decoder reads, as an offset
from the tick, which only a pause, resume or single step changes. That trailer has its own hash, since a snapshot comes from one replica.
The example now sums its rotation. Tests: `step_clock_test.cpp`, `simulated_time.test.js`.
