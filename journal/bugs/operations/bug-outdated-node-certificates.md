# Reinstalling a host after a change of the CA broke its nodes

**Found by.** An independent test of the operator's tools.

**Symptom.** A replaced host, or one that got a further role, had certificates of the removed CA, and its nodes did not
start.

**Cause.** The procedure updated `ca.crt` in the output directory, but not the nodes' certificates.

**Fix.** Its last step now copies those too, and `init --add` reissues each one with which a node would not start.
Replacing a host runs no command on that directory, so it depends on the corrected step.

**Test.** `test_replaced_authority_is_refused` checks every node's files afterwards.

**Cost.** `init --add` overwrites invalid certificates and their keys.
