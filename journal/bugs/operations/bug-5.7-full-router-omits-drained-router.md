# A full router did not name a drained router that had room

**Found by.** The simulation, with seed 50010449 of release 0.2.0.

**How it showed.** A student's view was still `full` 30 s after the faults had healed. One router was full, and the other
was drained and had room.

**Cause.** A drained router admits viewers while no other has room, but a full router named only routers in service. So it
gave a retry time of up to 3 s, and the client waited for that and its jitter before it tried the drained router. The
seed's student restarts once for each of its many sessions, and waited at every start.

**Fix.** While the map shows no room on any router in service, a refused student or teacher is redirected to a drained
router that has room and is not stopping. Spectators keep the retry time.

**Wrong guesses.** The router seemed to ignore the cancellation of its drain. The controller never applied it: the schedule
sends it once, here just after all sequencers had restarted, and ignores the answer. The router also seemed to serve
nobody, because an admission leaves no log line. A debugger showed a snapshot and an open epoch for each connection.

**Test.** `FullRouter.RedirectsAStudentToADrainedRouterUnlessThatIsStopping`. The seed passes on release 0.2.0 with only
this fix, and its log is unchanged until after the healing.

**Cost.** A drain on a full cluster has more students to move once there is room.
