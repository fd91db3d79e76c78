# Replacing one node of 65 stopped every arena for good

**Found by.** An independent fault test.

**How it showed.** After a removal and an addition, the links between the controller's hosts closed as unused. After a removal alone, a restarted
sequencer never rejoined. Running nodes never joined a restored cluster.

**Cause.** When the map turned dense or was cleared, every lease's dialer was stopped, also the permanent ones to the controller's hosts.

**Fix.** A guard for the hosts ended the symptom. The transition itself is now gone: `LinkPlanner` computes one set of dialers and applies its difference ([design](../../one-control-plane.md)).

**Test.** `ResizedCluster`, `RestoredSparseCluster`, the simulation's schedule `resize`, and `cross_dense_limit` of the independent check.
