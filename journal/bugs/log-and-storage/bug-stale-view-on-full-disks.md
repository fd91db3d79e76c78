# Viewers were told `stale` while full disks held the ticks

- **Found by** an independent test of the core.
- **Symptom.** The API described the arena as `paused`, but its viewers were told that their view was behind.
- **Cause.** A router derived `paused` only from a missing leader, and the leader put that state only into descriptions.
- **Fix.** The leader checks for disk space at each tick deadline without a proposal, and tells the watching routers.
  `ArenasStale` then no longer fires, so `ArenasPaused` also follows the routers' count of paused arenas.
- **Tests.** `FullDisk.WatchersGetPausedStateWhileNoMajorityHasSpace`, `UpstreamFault.PauseThatTheLeaderReportsIsPassedOn`,
  `test_status_of_an_arena_fails_while_full_disks_hold_its_ticks`, `test_pause_alert_fires_for_a_partition_that_has_a_leader`.
- **Cost:** one status query per tick deadline while all live arenas of a partition are held or suspended.
