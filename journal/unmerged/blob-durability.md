# Blobs in the snapshot protocol: additions

> This entry describes code that was not merged. Its figures, names and fixes do not apply to any release.

**Orphans need a current state.** A follower that had applied its own commit index counted as current, also when the
leader was far ahead. After a restart during a snapshot transfer it deleted all 52 blobs that it had fetched, and fetched them
again. That could not reduce an irreplaceable blob below a majority: the member had acknowledged neither that snapshot nor
an entry from which it could not derive the file again. But a new leader with an old commit index could delete checkpoints in the same
way, and a file moved out of a quarantine may be the only copy. The state must now have an entry of the current term, and the leader's commit index.
