# A finished round's CSV says `playing` (open)

**Found by** an independent browser test.

**Cause.** The CSV prints a player's last status, and none describes a player who neither finished nor was eliminated.

**Expected failure.** `MatchTest.CsvOfAFinishedRoundHasNoPlayingStatus`. Three other tests compare whole rows with that value, so a fix changes them.
