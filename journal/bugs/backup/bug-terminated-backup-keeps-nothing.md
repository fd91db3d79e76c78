# A terminated backup of 256 or more arenas keeps none of its batch (open)

**Found by** an independent test of the operator's tools: after SIGTERM at 152 of 256 arenas, the next run copied all 256.

**Cause.** `EntryWriter` publishes records only at 8,192 arenas, at 256 MiB or at the end, and the next run ignores staged files. Earlier backups stay intact.

**Expected failure.** `test_terminated_backup_keeps_the_arenas_that_it_copied`.
