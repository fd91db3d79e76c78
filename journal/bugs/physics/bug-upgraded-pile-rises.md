# A resting pile of 0.2.0 rose after the upgrade

**Found by.** An independent review, on a real cluster, of the fixes in bug-soft-walls.md, bug-pendulum-bounces-early.md and
bug-moving-row-rebounds.md.

**How it showed.** A force of 0.01 N made a pile of 1,000 bodies rise by 16 cm.

**Cause.** The overlaps of version 2 met up to 16 times the stiffness at once.

**Fix.** The upgrade puts the bodies of piles under gravity, asleep or awake, in `State::soft_bodies`. Contacts among them, and
with static bodies, keep their compliance. A body leaves the set when it exceeds 1 m/s or is relocated. That pile rises by under 1
mm, and one of 3,000 bodies by 6 mm instead of 52 cm. Of 136 random walls and piles, 7 instead of 46 have a body that moves by
over 1 cm. The worst collapses, as without the fix; see bug-upgraded-tower-rises.md.

**Failed attempt.** Also keeping the single iteration of version 2 left 25 of the 136.

**Test.** `EnergyProperty.UpgradedWallDoesNotRise` failed before. `UpgradedWallMatchesItsCheckpointsWhileItIsDismantled` covers
the new state.

Cost: changes engine version 3. The set is hashed, and uses a spare bit per body in a checkpoint. Such a pile stays as soft as in
0.2.0.
