# A resting tower of 0.2.0 rose after the upgrade

**Found by** a sweep of 120 walls and towers, for the piles that still moved after the fix in bug-upgraded-pile-rises.md.

**How it showed.** A force of 0.01 N made a tower of 30 boxes move by 6 cm. Two adjacent towers of 16 small boxes toppled. In
version 2, the same force moved them by under 1 mm.

**Cause.** A column goes to `MechanismSolver`, which ignores `State::soft_bodies` and removes the overlaps of version 2.

**Fix.** An island without joints stays with the kernels if it has over five contacts and all its bodies are soft. In the sweep,
none instead of 40 scenes moves by over 5 mm. The 136 scenes of the earlier fix were not repeated.

**Test.** `EnergyProperty.UpgradedTowersDoNotMove` failed before in 14 of 20 trials.

**Still open.** A new body on such a tower returns it to `MechanismSolver`: one of 30 boxes rises by 6 cm
(`KnownError.UpgradedTowerRisesUnderANewBody`). Keeping that island with the kernels was rejected without a trial: a new heavy
load would sink into it, as in version 2.

**Cost:** changes engine version 3, only for arenas that were upgraded. Such a tower stays as soft as in 0.2.0.
