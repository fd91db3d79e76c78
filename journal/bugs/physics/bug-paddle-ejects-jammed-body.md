# A kinematic paddle ejects a body that it jams

**Found by.** An independent review, on a real cluster, of the fixes in bug-soft-walls.md, bug-pendulum-bounces-early.md and
bug-moving-row-rebounds.md.

**How it showed.** With stiff contacts, bodies exceeded 25 m/s in three times as many stirred bins.

**Cause.** A kinematic body has unlimited force, so a jam builds up large impulses. Most ejections take a single step, which
suggests a warm start that is no longer balanced.

**Partial fix.** An island that touches a kinematic body stays soft: 20 of 240 bins, and 19 before those fixes. Its warm start is
also limited to 16 m/s per contact: 4 of 240.

**Failed attempts.** Softening only the paddle's own contacts left 33. Limits of 8 and 4 m/s left 6 and 3, with deeper overlaps.
Capping overlapping bodies at twice the paddle's speed left 2 of 80 instead of 7, but would also slow bodies that are fast for
another reason.

**Test.** `EnergyProperty.KinematicPaddleSeldomEjectsABody` failed before, with 12 of 120 bins.

**Still open.** 5 of those 120 eject a body (`KnownError.KinematicPaddleEjectsAJammedBody`).

Cost: changes engine version 3. Piles that touch a kinematic body are as soft as in version 2. The deepest overlap in a stirred
bin averages 64 instead of 55 mm. A contact in such an island yields more under over 384 times the weight of its reduced mass.
