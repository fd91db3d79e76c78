# Nodes accepted a deleted key if they were the majority, or if restarts had deleted it

**Found by.** Independent tests of the earlier fixes to key rotation. A review added that a key returned once all nodes
without it had left the map.

**How it showed.** Two of three hosts were down or paused during a deletion, and accepted the key afterwards. So did one
host whose peers had deleted a token key or sign-in key by restarting. An independent test of the operator's tools showed
the same on one running host that missed the last step.

**Cause.** Each node put a stored deletion to a second vote, and a running node ignored it. Only a process's memory
recorded that it had removed a key.

**Fix.** A node refuses every key that the controller lists as deleted, unless a later reload of that node confirms the
token key. A running node signs with its next key and stays ready, so that a rolling restart can continue. The controller
stores the keys that each node has had (`KeyHistory`), so a restart removes a key as a reload does. A reinstatement needs a
node that has put the key back or confirmed it.

**Rejected.** Counting every restart without a key: one host with an outdated or foreign file that starts first after a
power loss would then delete the current key. The node must have a later key, or most of all nodes must agree.

The first version took every reload for a confirmation, so renewing a certificate on a ready node restored the key unnoticed.
Now the reload must add the key, or the node must be unready because of it.

**What stays open, and why.** A deletion on a minority of the running nodes is not stored, nor one on half of them outside
a rotation. The controller then receives the same reports as after a mistaken reload of those nodes, which must not end
anyone's access (bug-one-gateway-ends-sign-in.md is the attempt that did). Likewise, a minority of all nodes that restarts
with only a new key, while the rest is down, reports the same as hosts with a foreign file. `DeletionByMinorityTest` is
expected to fail.

**Test.** `OutdatedMajorityTest`, `DeletionByRestartTest` and `test_deletion_by_a_restart_of_all_nodes_is_stored`, which failed
before the fix; `TokenKeyDeletion`, `KeyDeletion`, `Token.DeletedKeyNeitherSignsNorVerifiesUntilAReloadRestoresIt`.

**Cost.** A mistaken reload of most running nodes takes the others out of service too, until it is corrected or they are
reloaded. A rolling restart cannot put a deleted token key back: the first node looks like one that missed the deletion,
so it is unready until a reload. The map and the controller's log have a few fingerprints for each gateway and router.

## Half of the nodes

Letting every tie delete the key was built and reverted. One wrong or outdated file on one of two hosts then ended everyone's
access: `TokenKeyDeletion.DoesNotFollowFromAWrongFileOnOneOfTwoHosts`, `DoesNotFollowFromAnOutdatedFileOnOneOfTwoHosts` and
`SignInKeyDeletion.DoesNotFollowFromOneOfTwoGateways` failed. The first has the same reports as `DeletionByHalfTest`, which is expected
to fail. After a restore, a tie is also what a backup from between a mistaken deletion and its undo gives, if one host missed the undo.
