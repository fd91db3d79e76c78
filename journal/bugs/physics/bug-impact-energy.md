# A pendulum gained energy on the floor

**Found by.** An independent review of engine version 3 before its release, on a real cluster.

**How it showed.** A box on a distance joint, with restitution 0.5 and friction, went from 4.18 to 84.8 J in one bounce.

**Cause.** Nothing checked the result of a coupled impact. The direct solver treats friction as a two-sided row, which,
by my reading, does positive work where friction locks the mechanism.

**Fix.** Every coupled group gets an energy balance that excludes the work of kinematic bodies and motors. A group that
gains much is solved again by iteration. If a gain remains, the impulses are scaled to the group's restitution. The
balance is skipped if a moving kinematic body or motor has an impulse beyond the range of a row, because its work is
then unknown.

**Test.** `MechanismProperty.PendulumThatStrikesTheFloorWithFrictionGainsNoEnergy`. In the review's sweep of 2,880
single pendulums, none instead of 29 gain over 2%.

**Cost.** Changes engine version 3. I did not measure the time.
