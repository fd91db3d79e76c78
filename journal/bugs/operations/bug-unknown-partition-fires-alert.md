# One viewer fired `ArenasPaused` on a healthy cluster

**Found by.** An independent review.

**How it showed.** A view with a valid token for an arena in a partition that the cluster lacks raised the critical alert.

**Cause.** A feed without a leader is paused, and the alert uses the count of paused feeds.

**Fix.** A router counts only the feeds of partitions in its map. That viewer is still told `paused`.

**Test.** `test_view_in_an_unknown_partition_is_no_paused_arena`.

Cost: none.
