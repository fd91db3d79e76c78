# After a failed seek, a TypeScript replay named the wrong tick

- **Found by** a search for the mistake of bug-python-interrupted-seek.md in the other SDK.
- **Symptom.** After `seek()` threw `corrupt_data`, `tick` was 0 while `time` and the queries showed the differing tick.
- **Cause.** `tick` was assigned only if the move succeeded.
- **Fix.** A failed `seek()` returns the view to its previous tick, and a later one fails before it moves.
- **Failed attempt.** Returning only to the previous keyframe: a review showed that the replay page then forked at another tick than it displayed.
- **Test.** "a replay names the first tick whose logged hash differs", whose last assertion failed before the fix.
- **Cost.** None.
