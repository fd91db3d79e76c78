# A repeated fork made a second arena after a restore changed its source's id

**Found by.** A review of bug-repeated-creation.md. The first fix was undone (bug-fork-of-another-copy.md).

**How it showed.** Fork with a key, back up, delete the source, `restore --arena`, and repeat the fork on the new id: a second arena.

**Cause.** A fork's key includes its source's id, and a restored arena did not know its earlier ids.

**Fix.** Each restore adds the backup's id to `former_arena_ids`. A fork searches for its key under the present id, and then under
each former one, newest first. A fork of a former id is skipped while that arena exists beside its copy. Two copies of one arena
do not have each other's ids, so their forks stay separate.

**Limits.** An arena keeps its 16 newest former ids. Once the original is gone, all its copies return the fork that the same
request made of it.

**Test.** The fork tests of `ChangedArenaIdTest`, as they were before the first fix was undone, and `RestoredCopiesTest`.

**Cost:** A stored field in restored arenas. A fork of one with a key does one more search per former id, and needs those
partitions' leaders.

**Undone.** The search [returned wrong forks](bug-fork-of-reused-experiment-id.md), so this bug is open. Restores still use the field.
