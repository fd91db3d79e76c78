# A read got `no_quorum` when its leader changed while the object store hung

- **Found by** a review of a fault test, which passed only with a pause after its restart of the sequencers.
- **Symptom.** With a hung store, a read of an evicted arena failed with "has no responsive leader" in 2 of 4 runs, although its partition had a majority throughout.
- **Cause.** The leadership returned to its preferred member 2 s into the request. The new leader's GET times out after 4 s, which was after the gateway's deadline of 5 s.
- **Fix.** A read that has gone to a new leader, which still leads at the deadline, fails with `unavailable`. 6 of 6 runs then passed, four of them with such a change.
  A new deadline for each leader would also name the store, but the request would no longer end within 5 s.
- **Test.** `HttpApiTest.ReadThatANewLeaderHasNotAnsweredIsNoLostQuorum`.
- **Cost.** None.
