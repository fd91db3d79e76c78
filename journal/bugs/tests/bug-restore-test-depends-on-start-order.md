# A test of deleted keys depended on the order in which nodes report

**Found by** one failure of `RestoredDeletionTest` on a saturated machine: after the wipe, a router never became ready.

**Cause.** A new cluster enables the keys that all nodes have that reported first. If that is only the host with the outdated file, the deleted key is enabled, and the other hosts
are unready because they lack it. The restore then stops and names the command to run, as docs/backup.md says. The test expected the other order.

**Fix.** The test starts one gateway before the other hosts. Its two cases keep their assertions, and a third covers the outdated host starting first.
