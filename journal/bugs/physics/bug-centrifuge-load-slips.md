# Friction did not hold a box in a centrifuge

**Found by.** An independent test of the physics.

**How it showed.** The box crept 16 cm in 30 s at 3 rad/s, and left the wall at 6 rad/s.

**Cause.** The stale normal of bug-loaded-swing-loses-energy.md. The impact solver also mistook the common rotation for
an approach, so the box hopped in every step.

**Fix.** The geometry of each substep, also for a closed contact that has no load yet. A contact that rests on a turning
surface is not marked as an impact. Two edges that rest on each other and turn together at over 1 rad/s have no
restitution.

**Failed attempts.** With the new geometry alone, 13 of 96 seeds still slipped. Keeping the tangent arms of the start of
the substep hardly changed the two seeds that I compared.

**Test.** `FrictionHoldsABoxInACentrifuge`: 13 of 16 seeds failed before.

Crowded arenas and damped floors are in bug-distant-bodies-change-experiment.md.

**Cost.** Changes engine version 3. See bug-loaded-swing-loses-energy.md.
