# An export moved the start of a returned mechanism, and made a servo spin

**Found by.** An independent review, and an independent test of the clients.

**How it showed.** A ball with a joint got its present position as its start. A motor on its way to a target turned for ever in the copy.

**Cause.** The export exempted joined bodies from keeping their starts, and wrote a motor's present speed without its target.

**Fix.** The whole mechanism keeps its starts and limits, without the joints that a return removes. A motor with a target is exported with speed 0.

**Test.** `SceneExport`: `ReturnedMechanismKeepsItsStartsAndLimits`, `MotorThatMovesToATargetHoldsItsPosition`.

**Cost.** A scene has no field for a target, so the copy holds the exported position and does not complete the move.
