# A struck inelastic pair rebounded on a damped floor

**Found by.** An independent review, on a real cluster, of the fixes in bug-soft-walls.md, bug-pendulum-bounces-early.md and
bug-moving-row-rebounds.md.

**How it showed.** The front body of an uneven pair was 9% too fast.

**Cause.** One resting pair no longer selected exact impacts.

**Fix.** That condition is restored. Pushed bodies are also collected until the budget ends, which leaves 92 instead of 177 of the
rows of bug-moving-row-rebounds.md.

**Test.** `EnergyProperty.StruckUnevenPairMovesAsOneOnADampedFloor`.

Cost: changes engine version 3.
