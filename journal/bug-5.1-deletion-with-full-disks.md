# Archived arenas and unfinished imports could not be deleted with full disks

- **Found by** an independent test of retention and full disks.
- **Symptom.** `arena delete`, the documented remedy, failed. So did deleting an arena with a lost record.
- **Cause.** The gateway first inspects the arena for its owner, which loaded the record through the log. An unfinished
  import counted as missing.
- **Fix.** The inspection for a deletion answers from the catalog, and a deletion also finds an unfinished import. The
  leader logs the id of each such import. Still open: a sequencer whose disk filled long before the others learns of no
  deletion, and needs space or an empty directory.
  `FullDisk.DeletionFreesSpaceOnAMemberWhoseDiskFilledFirstIsExpectedToFail` shows it.
- **Test.** `FullDisk.ArchivedArenaAndUnfinishedImportAreInspectedAndDeleted`.
- **Cost.** None known.
