# Commands and students of a copied directory reached its original

**Found by.** An independent fault test.

**Symptom.** `arena delete --data-directory COPY` deleted the arena in the original, which listened on the copy's port. A copy with fewer
routers gave its students the original's URLs, and the original saved their commands.

**Cause.** `cluster.instance_id` guarded only links between nodes. A copy had the original's token key, ports and map of nodes, and until its
first start also the original's absolute paths.

**Fix.**
- Commands refuse a configuration in a directory that was copied or moved and has not been started.
- The admin token that a command signs for itself names the instance, and no other accepts it.
- A node's description names its instance, and a join lists only its own.
- `up` gives a copy a new first token key. A rename, which it recognizes by the inode and the missing old path, gets none.

A second tester showed that a copy still got no key if its original had been renamed: at the original's path, the inode was ignored, and a
directory of 0.4.0, which has no recorded inode, counted as moved. Now any other inode is a copy, and so is a new path without a recorded one.

That left two cases at the original's path: a directory of 0.4.0, and a full `token.key`, which only caused a warning because some file systems renumber inodes at each mount.
Nothing in a directory of 0.4.0 tells a copy from its original, since times depend on the tool that copied it, so each now gets a key once. A full file is refused,
and an empty file `inode` turns the comparison off, which also stops such file systems from gaining a key at each mount.

**Options that failed on paper.**

| Option | Why not |
|---|---|
| The instance in every token | A restored cluster cannot be told from the original, so a restore would end the links of a moved directory |
| The instance in the query of the WebSocket URLs | Released SDKs append to those URLs and strip their suffix |
| A new key for every new path | A cluster has at most 8 keys, so the eighth move would fail |
| Commands require the lock of a running `up` | It misses `--config`, and the probe can make a starting `up` fail |

**Cost.** One of the 8 keys for each generation of copies, and for the upgrade of a 0.4.0 directory. A restore of either needs its new `token.key`.

**Tests.** `test_copied_directory.py`, `RouterSelector.CopyOfAClusterListsNoRouterOfItsOriginal`.
