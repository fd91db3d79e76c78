# An export moved the start of a returned mechanism, and made a servo spin

**Found by.** An independent review, and an independent test of the clients.

**How it showed.** A ball with a joint got its present position as its start. A motor on its way to a target turned for ever in the copy.

**Cause.** The export exempted joined bodies from keeping their starts, and wrote a motor's present speed without its target.

**Fix.** The whole mechanism keeps its starts and limits, without the joints that a return removes. A motor with a target was first exported with speed 0, so the copy did not complete the move.
A joint now has `motor_target`, counted from the exported pose. In the binary scene it follows a new flag beside `is_drive_only`, so other scenes keep their bytes and hashes.

**Test.** `SceneExport`: `ReturnedMechanismKeepsItsStartsAndLimits`, `MotorCompletesItsMoveInTheCopyAndAfterEachReset`.

**Cost.** Only engine 5 accepts a target, so a world of engine 4, before `finalize-upgrade`, is still exported with speed 0.
A hinge's limits end 3 rad from the exported pose, and a target beyond them is cut with them.
