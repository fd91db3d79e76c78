# Students who woke an upgraded arena were never silent

**Found by** an independent test of the upgrade: of two silent students in an arena of 0.4.0, `start_round` listed only the second as absent.

**Cause.** The leader asked for a session's silences only if the arena had engine 5 at the opening, which precedes the tick that upgrades it.

**Fix.** It asks for every student's, also below cluster version 6: only the leader that has asked gets the message, and a relay of 0.4.0 ignores the request.
Checking the cluster's engine version instead still missed the sessions that were open during the finalization.

**Cost.** Two unused messages per silence before the finalization. **Tests.** `SilenceAfterUpgrade.*`.
