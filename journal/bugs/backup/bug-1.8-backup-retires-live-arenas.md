# A backup retired arenas that nobody had deleted

**Found by.** An independent test of the operator's tools.

**Symptom.** Overlapping backups retired new arenas. After a forced recovery, the only copies of lost arenas were
retired. An empty `--keep-deleted-days` erased at once.

**Cause.** The listing preceded the directory's lock. Absence from a listing counted as deletion. CLI11 reads an empty
argument as 0.

**Fix.** The lock comes first, and a second command waits up to 60 s for it. An entry is retired only if its partition
confirms the entry's generation and history, and that it once had the arena. Integer options take only decimal digits.

**Test.** `test_directory_is_locked_before_the_first_request`, `test_lost_arena_is_not_retired_as_deleted`,
`test_arenas_that_a_forced_recovery_lost_are_kept_and_merged`, `test_empty_number_is_a_usage_error`.

**Cost.** One request per deleted arena.
