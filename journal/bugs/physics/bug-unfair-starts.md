# Accepted starts were not used, and further students began anywhere

**Found by.** Independent tests of the world and of the manual, and an independent browser test.

**How it showed.** A rover with a start in a corridor of 1 m appeared outside the course. The maze had 30 starts of its 32, and sumo 16. Templates ignored `rovers`. With one start, two of 24 students began inside the finish.
`return_rovers` put two rovers on one pose, and `return_body` deleted a pendulum's rod and stopped a kinematic body for good.

**Cause.** The compiler asked for 0.28 m of room and the world for 0.55 m. Random poses knew nothing of the match. Both actions reused the function that frees a rover from its joints.

**Fix.** The compiler and engine 5 share one test, the rover's outline. A further player gets the angle and zones of a start, and without a `rover_area` a pose in sight of it.
A returned body takes the scene's mechanism with it, and a rover whose start is taken finds a free pose. Both templates have 32 starts, and a template refuses more `rovers` than it has.

**Test.** `StartsTest.*` and `MatchDocument.TemplateRefusesMoreRoversThanItsStarts`.

**Cost.** Engine version 5. Starts that overlap each other are refused. The 33rd student of `line_following` has no lane.
