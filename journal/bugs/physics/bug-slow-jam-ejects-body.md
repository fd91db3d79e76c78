# A slow jam gave a body five times the piston's speed

**Found by.** An independent test of the world, on a real cluster.

**How it showed.** A piston at 0.15 m/s pressed a triangle against a wall, which left at 0.54 m/s. The manual promises at most twice the piston's speed, and the test allowed three times.

**Cause.** The cap applied only while an island touched two immovable bodies, but the overlap is released in the step after it has slipped off one. And bodies that each had the capped speed could pass their energy to one of them.

**Fix.** In engine 5, the cap also applies while an island without joints has an overlap of over 1 mm, and it is 1.25 times the piston's speed if the boundary is inelastic.

| Variant | Of 3,000 jams, over 2.02 times | Greatest |
|---|---|---|
| Engine 4 | 196 | 7.2 |
| The cap while there is an overlap | 163 | 2.7 |
| Also a cap of 1.4 | 2 | 2.3 |
| Also a cap of 1.25 | 0 | 1.9 |

**Test.** `Pressure.SlowJamGivesNoBodyTwiceThePistonsSpeed`. `Invariants.KinematicBodyEjectsNoBodyThatItJams` now has the manual's bound.

**Cost.** Engine version 5.
