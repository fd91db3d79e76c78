# Archived arenas and unfinished imports could not be deleted with full disks

- **Found by** an independent test of retention and full disks.
- **Symptom.** `arena delete`, the documented remedy, failed. So did deleting an arena with a lost record.
- **Cause.** The gateway first inspects the arena for its owner, which loaded the record through the log. An unfinished
  import counted as missing.
- **Fix.** The inspection for a deletion answers from the catalog, and a deletion also finds an unfinished import. The
  leader logs the id of each such import.
- **Test.** `FullDisk.ArchivedArenaAndUnfinishedImportAreInspectedAndDeleted`.
- **Cost.** None known.

## The disk that filled first

- **Symptom.** That member had used up its WAL reserve, so it could append no deletion and freed nothing.
- **Fix.** The leader also sends each committed deletion outside the log. A member whose WAL cannot be written removes the arena's
  files at once, and applies the entry when it has space.
- **Test.** `FullDisk.DeletionFreesSpaceOnAMemberWhoseDiskFilledFirst`.
- **Cost.** If that member later survives a forced recovery, the deleted arena returns with lost blobs.

## Missed notices

- **Symptom.** A member that was stopped during the deletion kept the files. So did one whose WAL had room, but whose backfill had none.
- **Fix.** While failed writes keep a member behind, it sends the leader the arena ids of its files, four pages per second. The leader
  answers with a notice for each id that its history has used and no longer has. Files of unknown ids stay.
- **Test.** `FullDisk.DeletionFreesSpaceOnAStoppedMemberWhoseDiskFilledFirst`, `FullDisk.MissedDeletionFreesSpaceForABackfillAndKeepsOtherArenas`.
- **Cost.** A new message between sequencers.

## Expiry

- **Found by** reading.
- **Symptom.** `arena_days` deleted nothing on full disks, because it first loaded the arena through the log.
- **Fix.** An archived arena expires by one small record that may use the WAL's reserve.
- **Test.** `FullDisk.ArchivedArenaExpiresWhileAllDisksAreFull`.
- **Cost.** A new field in entries of version 2.
