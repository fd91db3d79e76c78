# A new leader accepted a creation from before partitions were added

- **Found by** reading the fix in bug-creation-during-growth.md. Reproduced on the simulated network, not on real processes.
- **Symptom.** A search with more partitions had found no arena, so its gateway could create one in a new partition. A leader
  without the new map then accepted the same key: after a failover, after a restart, or after 60 s.
- **Cause.** Only the leader's memory held the search's partition count, and it expired by time.
- **Fix.** A search with a higher count than the initial and the stored one is answered only once the log holds that count.
  A forced recovery can lose partitions, so a leader whose map has fewer asks the controller at each refusal. Once that confirms
  the map, the leader ignores the stored count for the rest of its term.
- **Rejected.** Confirming the map in every term: no creation with a key would succeed after a failover without the controller.
- **Test.** `AddedPartition.*`.
- **Cost:** One more field in entries and snapshots. The first search of a partition after growth takes a commit and a retry of
  50 ms; the entry may use the WAL's reserve. While a cluster has fewer partitions than it once had, each new leader answers its
  first creation with a key with 503, and all of them while the controller is down.
