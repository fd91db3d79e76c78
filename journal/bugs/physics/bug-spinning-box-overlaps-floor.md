# A small, fast-spinning box overlapped the floor

**Found by.** The property tests of elastic boxes.

**How it showed.** The overlap reached 11 cm.

**Cause.** A sweep extrapolated two corners over several radians, and ended at a corner that was already leaving. After
an impact, a stale manifold was kept if only its least gap was right.

**Fix.** A sweep advances by at most 0.25 rad and passes departing corners. Both gaps of a manifold are compared. A
polygon of a small island that spins after an impact repeats its collision detection in each further substep.

**Failed attempts.** The sweep alone left 7 of 1,000 drops at 5 to 9 mm, and with both gaps one remained.

**Test.** `FastSpinningBoxStaysAboveTheFloor` failed before. None of 3,000 drops exceeds 5 mm.

**Cost.** Changes engine version 3; see bug-distant-bodies-change-experiment.md.
