# `init --add` listed removed hosts

**Found by.** An independent test of the operator's tools.

**Cause.** The files for Prometheus, DNS and HAProxy listed every node of the output directory, which `tickarena remove` does not change.

**Fix.** From cluster version 6 on, the controller keeps the ids that an operator has removed, until such a node registers again, and the map has them. The lists omit those nodes.
New nodes get other ids, or a second `init --add` would omit them before their start.

**Second fix.** An independent test replaced the CA after a removal, and `init --add` failed on the removed host's old `ca.crt`. That check now follows the query of the cluster and skips removed nodes,
unless their host gets a new node. If no node answers, the error suggests deleting the directory. Test: `test_outdated_ca_of_a_removed_host_is_ignored_until_the_host_is_added_again`.

**Rejected.** Omitting every unregistered node: that includes one that an earlier `init --add` created and that is not installed yet, and one that has been down for an hour.

**Cost.** About 2 bytes per id in each map and delta, for at most 256 ids. Earlier removals were not recorded; delete their directories in `hosts/`.

**Test.** `test_lists_omit_a_removed_node_but_not_one_that_has_yet_to_start`.
