# Simulators that outlived a restore ignored the new leaders

**Found by** independent tests of the cluster and the operator's tools.

**Symptom.** After all sequencers were emptied and restored, no arena ticked, although `status` succeeded.

**Cause.** Simulators and routers order leaders by term and generation, which begin again in a new history.

**Fix.** Maps and announcements name their history. When the controller's leader has another, a node drops its map,
replicas, checkpoints, feeds and viewers, and resets its links. Sequencers of other histories are ignored.

**Tests.** `test_simulators_that_outlive_a_restore_follow_the_new_leaders` and
`NewLogGeneration.RouterForgetsTheGenerationOfAnotherClusterHistory`.

**Cost.** Viewers reconnect once.
