# Acknowledged commands of a suspended arena never resolved

**Found by.** A reading of the client core.

**How it showed.** A unit scenario confirmed it: the promise waited for a frame that a suspended arena does not produce.

**Cause.** Only a frame or snapshot ended the wait for a result.

**Fix.** While the view's status is `suspended`, acknowledged commands resolve as `saved`. That stays true if the
suspension ends.

**Test.** `CommandSessionTest.SavedCommandsDoNotWaitForTheFramesOfASuspendedArena`.

**Cost.** Such a command has no result if the arena resumes.
