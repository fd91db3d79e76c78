# A host that missed a key's deletion while running accepted the key after a restart

**Found by.** An independent test of the fixes to key rotation.

**How it showed.** One of three hosts kept running but missed the last step of a rotation. After a restart, its gateway was
ready and issued tokens of the new key for an admin token of the deleted one.

**Cause.** The controller stored a deletion only once no live node had the key. The nodes that had deleted it forgot that
when they restarted.

**Earlier attempts.** Storing every reported deletion made one mistaken reload permanent. Waiting for the last holder
caused this bug.

**Scenarios.**

| Scenario | Required result |
|---|---|
| An added or returning node, of any id, shares no key with most others | It is refused. This needs no stored deletion |
| One of two hosts is down during the rotation | Stored, so that it loses the tie |
| A host, down or running, misses only the last step, and any nodes restart | Stored |
| One node, or one of two running hosts, reloads a foreign key | Not stored |
| A mistaken reload that was stored is corrected by a reload, or by restarts of all | Reinstated |

**Fix.** `add_key_changes` has one rule. A key is deleted once a live node has removed it and most live nodes lack it. A tie
counts if every holder shares another key with that node, which distinguishes a rotation from a foreign file. The key is
reinstated once all nodes have it, or once a node that removed it has it again and at least half of the live ones have it.

**Limits.** A deletion by restarts alone is not stored, so a node that has both keys then keeps accepting the old one. If
every node without the key leaves the map, the remaining ones reinstate it.

**Test.** `TokenKeyDeletion`; `test_running_host_that_missed_the_last_step_refuses_the_key_after_a_restart`.

**Cost.** The controller's leader builds the map twice for each update. Not measured.
