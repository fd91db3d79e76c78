# `ArenaSuspended` resolved while the arena was still suspended

- **Found by** an independent test, as a lead; `promtool` confirmed it.
- **Symptom.** The alert ended one hour after the suspension.
- **Cause.** It followed only the event counter.
- **Fix.** It also follows `impaired_arenas{reason="suspended"}`. That gauge omitted unused and archived arenas, and counted
  a watched import, so it now comes from the replicated state.
- **Tests.** `test_suspension_alert_lasts_while_an_arena_is_suspended`,
  `SuspensionCount.IncludesAnUnusedOrArchivedArenaUntilItsDeletion`.
- **Cost:** the alert for a permanent suspension ends only with the arena's deletion, also for one from before an upgrade.
  Each load report scans the resident arenas.
