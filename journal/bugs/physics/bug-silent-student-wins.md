# A student whose device was silent won a round of sumo

**Found by** an independent fault test, which stopped a student's process. Rounds included that student for 60 s, until the WebSocket's timeout.

**Cause.** The leader listed only students without a connection as absent. Only the relay knew of unanswered pings.

**Fix.** The relay tells the leader when a student's connection has been silent for 5 s, and when it answers again. A `start_round` lists a student all of whose connections are silent.
A browser answers pings for a background tab. The relay counts its checks, so its own stall makes nobody silent.

An independent test found the threshold at 4.75 s, since the check that sends the ping was counted. It is now 5 to 5.25 s.

**Rejected.** Ending the epoch after 5 s would cost every stalled client a log entry and its backlog, also outside matches.

**Cost.** A message between nodes, which the leader requests only for arenas of engine 5. A session that was opened before the engine's upgrade reports nothing until its next epoch.

**Tests.** `attendance.test.js`, `CommandRelayTest.ReportsALongSilenceAndItsEndButNoIdlenessOrBriefStall`.
Simulation seed 494 starts a round at the end of a student's pause of 4.8 s. The `attendance` checker now excuses an epoch only while its acknowledged commands leave room for such a silence.
