# A terminated backup of 256 or more arenas kept none of its batch

**Found by** an independent test of the operator's tools: after SIGTERM at 152 of 256 arenas, the next run copied all 256, and a restore exited with 0 and no arena.

**Cause.** `EntryWriter` published records only at 8,192 arenas, at 256 MiB or at the end, and the next run ignores staged files. Earlier backups stayed intact.

**Fix.** SIGINT, SIGTERM and SIGHUP commit the batch before they end the process. The listener's thread does that, because the copying threads may wait for a hung gateway.
The first record after 30 s also commits it, which bounds the loss at SIGKILL. The restore of an incomplete backup without any record fails.

**Cost.** Three `syncfs` calls per 30 s, and at a signal.

**Tests.** The last three of tests/regression/test_bulk_backup.py.
