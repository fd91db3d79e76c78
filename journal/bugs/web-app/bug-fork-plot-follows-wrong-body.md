# A fork's plot followed the wrong body through a reset

- **Found by** an independent test of the clients.
- **Symptom.** Of three equal unnamed crates, one was removed after a reset, and an equal one spawned. In a fork of that arena, the plot
  and CSV continued the crate at x=-3 with the one at x=-6 after the next reset. With names, they were right.
- **Cause.** `findIdOffset()` in reset_tracking.ts infers the scene's first id from the unowned bodies, and a fork clears all ownership.
- **Open.** The fork's bodies 5, 6 and 7 look exactly like an intact scene that starts at 5, and its checkpoint stores the
  first id only for a scene with names. Storing it always would change state hashes. Refusing to infer it would end the plots of intact
  scenes of equal bodies at their second reset.
- **Failed attempt.** 2f8c935f paired bodies only by a name, a static body, unique shapes or equal positions, and otherwise ended the rows.
  An independent review showed a new wrong answer without a fork: equal crates that had each moved to a neighbour's start position were
  swapped. In its 10 scenes, the earlier code was right in 10 and the attempt in 2, so it was undone.
- **Test.** "a fork's CSV follows one of several equal bodies through a reset" in tests/e2e/web_recording.test.js is expected to fail.
- **Cost:** none.

**Fixed** by engine version 4, which records the scene's first id (world-version-4.md).
