# A resting tower of 0.2.0 rose after the upgrade

**Found by** a sweep of 120 walls and towers, for the piles that still moved after the fix in bug-upgraded-pile-rises.md.

**How it showed.** A force of 0.01 N made a tower of 30 boxes move by 6 cm. Two adjacent towers of 16 small boxes toppled. In
version 2, the same force moved them by under 1 mm.

**Cause.** A column goes to `MechanismSolver`, which ignores `State::soft_bodies` and removes the overlaps of version 2.

**Fix.** An island without joints stays with the kernels if it has over five soft bodies. The 136 scenes of the earlier fix were
not repeated.

**Failed attempt.** Requiring that all its bodies are soft left none instead of 40 scenes moving by over 5 mm. But an independent
review showed that each touch by another body then lifted and dropped the tower: one touch toppled 2 of 20. Now it topples none.

**Tests.** `EnergyProperty.UpgradedTowersDoNotMove` failed before in 14 of 20 trials, and `UpgradedTowerDoesNotRiseUnderANewBody`
with 6 cm.

**Still open.** Such a tower stays as soft as in 0.2.0 (`KnownError.UpgradedTowerYieldsUnderAHeavyBody`). Three touches topple 1
of those 20 towers, against 4 in 0.2.0. Without the fix none toppled, but they rose by up to 16 cm.

**Cost:** that softness. It changes engine version 3, only for arenas that were upgraded.
