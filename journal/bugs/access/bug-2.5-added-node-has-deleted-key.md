# An added node accepted a deleted token key

**Found by.** An independent test of the operator's tools.

**Symptom.** After a rotation, a gateway from `init --add` accepted tokens of the deleted key. After a change of the CA,
no added node joined.

**Cause.** The procedures changed the installed files, but not the output directory from which `init --add` copies.

**Fix.** Both procedures end by updating that directory, and `init --add` refuses one that is partly updated. Nodes
report fingerprints of their keys, and one that starts with none of the majority's accepts no token. Recording deleted
keys in the controller was rejected, because one mistaken reload would invalidate every link permanently. With this first
fix, the operator still had to install the current key.

**Test.** `test_added_nodes.py`.

**Cost.** A node that is restarted with an entirely new key accepts no token until most nodes have that key, or it is
reloaded.

## An outdated output directory

**Symptom.** If the operator skipped the new last step, the added node still did not work.

**Fix.** `init --add` asks the running gateways and routers for their token keys and cluster id, on the operator channel.
A node answers only a direct, mutually authenticated link with its own certificate, whose key is stored beside the token
key. So the directory of a new CA, which has another cluster id, also adds working nodes. Passing keys between nodes was
rejected: a majority with a leaked key would spread it.

**Limits.** If no node answers, the directory's files are used, as before. The directory of a removed CA cannot sign a
valid certificate.

**Test.** `TokenKeyDistributionTest`, `NodeAuthentication.TokenKeysNeedTheGatewaysOwnKey`.

**Cost.** `init --add` waits 5 s for nodes that are down, and is refused while nodes have different keys. A leaked private key
of a gateway or router now also discloses later token keys, until the CA is replaced.
