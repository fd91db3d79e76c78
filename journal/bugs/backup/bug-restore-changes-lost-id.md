# A restore gave a lost arena a new id, or refused it

**Found by.** Independent fault tests.

| Symptom | Cause | Fix |
|---|---|---|
| After a forced recovery, arenas whose creation was in progress returned under new ids | The survivor had the ticket, which marked the id as used | From partition format 4, the creation marks it. A restore that takes the id fences the ticket |
| An unfinished copy from a backup of another generation kept the id | Copies were matched by the entry's name | From format 4, also by owner, creation time and creation key. The digests of the uploaded blobs must still agree |
| `restore --arena` refused a deleted arena beside an older copy that had a new id and was restored again | Any descendant counted as the arena | The selected arena returns beside such a copy |

An unfinished copy whose uploaded blobs may differ from the backup's still keeps its id. A member that missed its removal has those files under the same names.

**Cost.** A ticket that is never used leaves a gap in the snapshot's ranges of used ids.

**Tests.** `Members.RestoredArenaTakesTheIdOfATicketWhoseCreationWasLost`, `test_second_restore.py`, `test_indirect_copy.py`.
