# Sequencers that were added on old directories took over partitions

**Found by** an independent test of the operator's tools.

**Symptom.** A 0.2.0 cluster of five sequencers was restored onto three and upgraded. Sequencers 4 and 5 were then added on their
directories from before the restore. They led their old partitions, and the listing lacked 13 of 48 arenas. After their restart the
intact members left service, or lost their files to the foreign snapshots.

**Cause.** An upgraded history accepted directories of format version 1 from any node, for good. Such a directory adopted the
history once any of its members had recovered, also from another foreign directory. After that nothing was compared.

**Fix.**

- With the history, the controller records the sequencers that it knew. Any other node on an old directory is refused, by itself
  and by its peers.
- A directory adopts the history only if its controller member has recovered, or if a log that it brought matches that of a peer
  with the history, or if it has no such logs left.
- A directory that a peer of the controller's history finds foreign reports `kRejectedHistory`, so gateways ignore it too. That id
  is not stored: the directory may be needed in its own cluster.
- An empty directory no longer becomes unidentified by a heartbeat alone. A node that is added during the upgrade would
  otherwise have been refused.

**Checked** on real processes, from both releases: upgrades of eight sequencers, and upgrades with a member down, with a wiped
member and a new one, with a member's own older disk, and with two members on foreign directories.

**Limits.** If all members of a partition were in the cluster at the upgrade, all have directories of one foreign history, and none
of them shares a log with another sequencer, nothing can be compared. At the upgrade they then serve that partition, without
adopting the history; [afterwards they do not](bug-foreign-directory-without-comparison.md).
A sequencer that had left the map before the upgrade needs an empty directory, even if its old one is its own.

**Tests.** `tests/regression/test_added_sequencers.py` and `HistoryGuard.*`.

**Cost.** One additional field each in the controller's log, the cluster map and log batches.
