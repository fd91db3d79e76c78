# A revocation was confirmed while the other side of a split still served its subject

**Found by.** An independent fault test.

**How it showed.** With five sequencers, one side had the controller, and the other a partition's majority, a gateway and a router. After a 201, the revoked
teacher created links there, sent commands and deleted an arena.

**Cause.** A revocation waited only for the nodes that the controller reaches.

**Fix.** It gets 504, and `key disable` and `key delete` fail, while such a side can exist. The [design](../../revocation-in-a-split.md) has the cost, and what remains.

**Test.** `SplitNetwork`, and `test_unconfirmed_key_change.py`.
