# An added node accepted a deleted token key

**Found by.** An independent test of the operator's tools.

**Symptom.** After a rotation, a gateway from `init --add` accepted tokens of the deleted key. After a change of the CA,
no added node joined.

**Cause.** The procedures changed the installed files, but not the output directory from which `init --add` copies.

**Fix.** Both procedures end by updating that directory, and `init --add` refuses one that is partly updated. Nodes
report fingerprints of their keys, and one that starts with none of the majority's accepts no token. Recording deleted
keys in the controller was rejected, because one mistaken reload would invalidate every link permanently. Keys are never
sent between nodes, so the operator must still install the current one.

**Test.** `test_added_nodes.py`.

**Cost.** A node that is restarted with an entirely new key accepts no token until most nodes have that key, or it is
reloaded.
