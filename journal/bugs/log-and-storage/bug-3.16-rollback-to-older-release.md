# An older release opened newer data

**Found by** an independent test of the operator's tools.

**Symptom.** Release 0.1.0 started on directories of 0.2.0 and suspended arenas for good.

**Cause.** Every stored format still had version 1.

**Fix.** WAL blocks and partition files have version 2, and every start writes a block. Both earlier releases read all
blocks before they write, and refuse. Nothing can change how 0.1.0 treats a directory that only 0.2.0 has written.

**Tests.** `test_upgraded_directory_has_a_version_that_earlier_releases_refuse`.

**Cost.** There is no rollback after the first start, except from a copy or a backup.
