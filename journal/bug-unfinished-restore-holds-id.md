# An unfinished restore kept an arena from its id

- **Found by** an independent test of the operator's tools.
- **Symptom.** A restore failed on an arena's damaged file. From a backup of an earlier generation, the arena then got a new id,
  and its links ended.
- **Cause.** The invisible upload held the id. Only a record of the same entry replaced it, and a restore or forced recovery
  renames the entry.
- **Fix.** A record with the same id and creation key replaces it too. Entries of the released version 1 apply as before.
- **Rejected.** A deletion by the command: it could hit an arena that another restore has just completed.
- **Test.** `test_unfinished_copy_of_another_generation_releases_its_id`, which failed before the fix.
- **Cost.** Of two concurrent restores of one arena from different generations, the earlier one now fails, as it does within one.
