# A former member kept a partition's blobs for good

**Found by** an independent test of the core.

**Symptom.** A drained sequencer lost power. 61 files stayed on it after all arenas were deleted, also across restarts.

**Cause.** The deletion ran once and was not synced, and nothing audits a partition that has only a tombstone.

**Fix.** The deletion is synced, and each start repeats it for the partitions that the node has left. It does not if a WAL segment
is unreadable, because that may hold a later membership.

**Test.** `tests/regression/test_former_member.py`.

**Cost.** One sync per directory of such a partition, at the removal and at each start.
