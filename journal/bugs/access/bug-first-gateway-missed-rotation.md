# The first gateway accepted a token key that was deleted while it was down

**Found by.** An independent test of the fixes to the clients.

**How it showed.** It returned with its old file, was ready, and deleted an arena for an admin token of the deleted key.

**Cause.** A node distrusted its keys only if a node of its role with a lower id had other ones, so that added nodes take
no earlier one out of service. The first node of each role therefore never did.

**Fix.** Nodes also report the keys that a reload has deleted. A node distrusts such a key if most nodes share none of
its keys.

**Limits.** That report is not stored. If every other gateway and router has restarted since the rotation, the first
node of a role still trusts its file.

**Test.** `test_first_host_that_missed_a_rotation_refuses_the_deleted_token_key` in
`tests/regression/test_added_nodes.py`.

**Cost.** One field in node reports. If most nodes are reloaded with an entirely new key, a node that has never been
reloaded accepts no token until it is.

## After restarts, and with two hosts

An independent test of the operator's tools also found that with two hosts the outdated one won the tie.

**Fix.** The controller stores the fingerprints of deleted keys. A majority of differing nodes now suffices, whatever their
ids, unless it has only deleted keys; a deleted key loses a tie. A node that starts with both keys after the deletion is
refused too.

**Limits.** A deletion alone proves nothing, or one mistaken reload would stop the cluster. So outdated nodes that outnumber
the running current ones trust their file.

**Test.** `MissedRotationTest`.

**Cost.** One stored field of the controller.

**Regression.** An independent test of this fix found that one mistaken reload marked the current key as deleted for good,
which reversed the tie. A key now counts as deleted only if no live node has it, and a node that loads it again
reinstates it (`test_corrected_reload_leaves_the_current_key_valid`).
