# A host that missed the undo of a rotation locked the cluster out

**Found by.** An independent review of the stored key deletions. It was a regression of that change.

**How it showed.** A rotation from A to B was undone while one host was down. When it returned with B, both keys were deleted and
every gateway answered 503. An outdated file did the same if the controller had first seen the hosts during step 1.
Separately, a sign-in key that was put back by restarts and then reloads stayed refused while a gateway was down.

**Cause.** A node's history only grew. A removal therefore counted again after the key's reinstatement, and the first order of
the keys stayed for good. Only a reload that added a sign-in key counted as restoring it.

**Fix.** A removal causes at most one deletion: the node must have the key again before it can remove it again. A restart with a
deleted key removes nothing. A tie deletes a key only if its holders have its successor, and reinstates none. Steps 1 and 2 make
a key the newest. A reload restores a key on any node that lacked it during its present deletion.

**Failed attempts.** The model test found three more faults. A reload after a reinstatement confirmed the key against its next
deletion. An outdated file began to remove keys once its own key was reinstated. Ignoring that file's omissions for good then
lost a deletion that the operator had confirmed by a reload.

**Limits.** The only running gateway deletes a sign-in key if it restarts without it and has no deleted key. Its reports equal
those of a deliberate deletion (`KnownError.OutdatedFileOnTheOnlyRunningGatewayDeletesASignInKey`).
The model has no faults within a step, no foreign files, and not the nodes' vote on those.

**Test.** `KeyRotationModel` runs seeded sequences of steps, undos, reloads, restarts, outages and failovers on one to three hosts.
Both of its tests failed before the fix. `TokenKeyDeletion.IsNotRepeatedByAHostThatMissedTheReinstatement` has the first case.

**Cost.** Three more lists of fingerprints for each gateway and router in the map.
