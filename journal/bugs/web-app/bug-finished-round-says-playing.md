# A finished round's CSV said `playing`

**Found by** an independent browser test.

**Cause.** The CSV printed a player's last status, and none describes a player who neither finished nor was eliminated.

**Fix.** In a finished round the CSV prints `played`. The world's state is unchanged, and so is the JSON, where the round's `phase` stands beside the status.

**Test.** `MatchTest.CsvHasThePlayingStatusOnlyWhileTheRoundRuns`.
