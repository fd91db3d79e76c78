# One checkpoint or one large record kept arenas from being restored

**Found by.** Independent tests of the core and of the operator's tools.

**Symptom.** A damaged checkpoint failed its arena. A record of 60,000 participants ended the whole restore. `backup
--verify` missed damage in `deleted/`.

**Cause.** A restore needed every blob. A record must fit one log entry, and that error was not one of a single arena.
Verification visited only the cluster's arenas.

**Fix.** A restore leaves out damaged checkpoints, and the oldest display names of a record above 15 MiB, and reports
both. Those names are lost until their participants return. `--verify` also reads `deleted/`.

**Test.** `test_arena_is_restored_without_its_damaged_checkpoint`, `test_verification_covers_deleted_arenas`.
`LargeRecordTest` restores 60,000 participants; its assertion that all keep their names is expected to fail.

**Cost.** A restore reads each checkpoint twice.

## The lost names

**Fix.** The record request has at most 8,192 participants. The others follow in parts of that size, as uploads that
precede the blobs, so an interrupted restore continues and the arena appears only with all of them. Raising the request
limit was rejected, since 15 MiB is documented; compressing the record bounds nothing for random names.

**Test.** `LargeRecordTest` now passes, and compares all 60,000 participants after a restart.

**Cost.** One field in the stored record, set only during a restore.
