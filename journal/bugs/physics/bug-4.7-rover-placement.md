# A reset dropped rovers, and a returned rover entered a body

**Found by.** An independent test of the world, on a real cluster.

**How it showed.** A reset answered 409 and left 32 of 40 rovers. `return_rover` put a rover inside a box.

**Cause.** No body may be created where 32 overlap, and the reset had already removed everything. The overlap test could
not exclude the rover, so it was skipped within 1.65 m.

**Fix.** A rover without room is placed at a growing distance, and a reset that still fails restores a copy of the
state. The overlap test excludes the rover, and `return_rover` fails with `arena_full` if it finds no free pose.

**Test.** `WorldProperty.ResetKeepsEveryRoverOfACrowdedStart`, `ResetWithoutRoomForARoverChangesNothing` and
`ReturnedRoverAvoidsABodyOnItsStart`.

**Cost.** Engine version 3.
