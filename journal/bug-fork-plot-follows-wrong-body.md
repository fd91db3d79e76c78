# A fork's plot followed the wrong body through a reset

- **Found by** an independent test of the clients.
- **Symptom.** Of three equal unnamed crates, one was removed after a reset, and an equal one spawned. In a fork of that arena, the plot
  and CSV continued the crate at x=-3 with the one at x=-6 after the next reset. With names, they were right.
- **Cause.** `findIdOffset()` in reset_tracking.ts infers the scene's first id from the unowned bodies, and a fork clears all ownership.
- **Fix.** The fork's bodies 5, 6 and 7 have the ids and shapes of an intact scene that starts at 5. So bodies that precede the replay
  are paired only on evidence: a name, a static body, shapes that fit the whole scene in only one way, or positions at the replay's
  start that equal those after the reset. Without any, the rows end at the reset.
- **Rejected.** Storing the scene's first id in every checkpoint would change state hashes.
- **Tests.** "a fork's CSV follows" and "a fork's CSV ends" in tests/e2e/web_recording.test.js. Two more there guard intact scenes.
- **Cost.** A replay does not show whether its arena is a fork. So in any scene without names and static bodies, the rows of equal bodies end
  at the replay's first reset, if an earlier one preceded the replay and all had moved before it. A body that was spawned before a fork
  still passes for a removed equal one if it has that one's index and position, or if the whole scene was replaced in order.
