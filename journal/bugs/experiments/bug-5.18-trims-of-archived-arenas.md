# Archived arenas were not trimmed, and one lost checkpoint stopped all trims

- **Found by** an independent test of retention and full disks.
- **Symptom.** `history_hours` left archived arenas whole. A late trim restarted their `arena_days`. An arena with a
  lost checkpoint kept the others of its partition from being trimmed.
- **Cause.** Only resident arenas were examined, a trim counted as a use, and the one read for a trim always went to the
  same checkpoint.
- **Fix.** The catalog has each arena's next trim tick, and the leader loads it when that is due. A trim is no use. A
  checkpoint that cannot be read is skipped for 5 minutes.
- **Test.** `Retention.ArchivedArenaIsTrimmedOnceAndStillExpiresOnTime`,
  `Retention.LostCheckpointsDoNotStopTheTrimsOfAnotherArena`.
- **Cost.** With `history_hours`, each long arena that an earlier release archived is loaded once.
