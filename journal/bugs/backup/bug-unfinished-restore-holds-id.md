# An unfinished restore kept an arena from its id (open)

- **Found by** an independent test of the operator's tools.
- **Symptom.** A restore failed on an arena's damaged file. From a backup of an earlier generation, the arena then got a new id,
  and its links ended.
- **Cause.** The invisible upload held the id. Only a record of the same entry replaced it, and a restore or forced recovery
  renames the entry.
- **Failed attempt.** A record with the same id and creation key replaced it too. An independent review showed that this reuses
  blob names for other content: a sequencer that missed the replacement and caught up from a snapshot kept the earlier copy's
  segment, and served it. That is worse than a changed id, so the attempt was undone.
- **Rejected.** A deletion by the command: it could hit an arena that another restore has just completed.
- **Test.** `test_unfinished_copy_of_another_generation_releases_its_id`, expected to fail.
- **Cost:** none.
