# A pause made a program skip a movement

`durationTicks` counts steps, but `waitForTick()` counts ticks, which continue in a pause. After a pause of 3 s, the first side of
"Drive a square" was 0.1 m instead of 2 m. Its `turnLeft(π)` also turned by 0, because it steered by the sine of the error.

`waitForTick()` keeps its meaning, since programs poll a paused world with it. `waitForSteps()` uses a count that the client core derives from frames.
A step count in each frame would be exact, but would change the format for every client. The derived count misses a single step while all bodies sleep,
and misjudges a pause that begins or ends in ticks that a snapshot skips. The example now sums its rotation. Tests: `simulated_time.test.js`.
