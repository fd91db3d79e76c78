# A moving inelastic row rebounded on a damped floor

**Found by.** An independent test of the fix in bug-struck-row-rebounds.md, on a real cluster.

**How it showed.** Five touching crates rebounded from a wall with 33% of their speed. The front of a struck row that drifted at
2 cm/s was 24% too fast.

**Cause.** On a damped floor, exact impacts required bodies at rest, a dynamic body that strikes them, and at most 16 contacts.

**Fix.** They require two pairs that move together, any impact, and at most 64 contacts. Of 3,000 rows of 2 to 30 bodies, 177 instead
of 2,452 err by over 2%, and none of those that touch.

**Failed attempts.** With one such pair, `field` took 2.4 ms per step. The iterations of bug-soft-walls.md suffice for those islands.

**Test.** `SettlingProperty.RowOnADampedFloorStopsAtAWall` (all 100 seeds failed before) and
`StruckRowThatDriftsOnADampedFloorMovesAsOne` (86).

**Still open.** The 177 rows have 9 or more bodies and gaps under 1 mm (`KnownError.LongRowWithSubmillimeterGapsReboundsFromAWall`).
Probably their successive impacts exhaust the budget of one substep.

Cost: changes engine version 3; docs/performance.md has the step times.
