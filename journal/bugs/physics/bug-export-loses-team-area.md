# An exported scene lost a team's area

**Found by** an independent test of the scene editor, with a team that had only a `rover_area` and a later one that used the scene's starts.

**Cause.** `export_teams` gave the scene's starts to their only user, after which the earlier team's index no longer matched.

**Fix.** Starts that precede those of an earlier team are the scene's. **Cost.** None. **Test.** `SceneExport.KeepsTheStartsAndAreasOfAnyThreeTeams`.
