# Two viewers of one tick got different query results

- **Found by** an independent test of the clients.
- **Symptom.** After a removal, an earlier and a later viewer listed the bodies in different orders, and `castRay()` at a point
  within two bodies returned different ones.
- **Cause.** Bodies were visited in stored order, which a removal changes and a snapshot sorts. Ties of rays followed that order,
  and the code panel took the first body where the SDK took the last.
- **Fix.** Bodies are visited in ascending order of id, and a tie goes to the higher id.
- **Test.** `ViewBodies.AreVisitedInOrderOfIdWheneverTheViewerJoined`, and "a ray from within two bodies" in tests/e2e/code_panel.test.js.
- **Cost:** Each query of all bodies allocates a list, and sorts it after a removal. That time was not measured.
