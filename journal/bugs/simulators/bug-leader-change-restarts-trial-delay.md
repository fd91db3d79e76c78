# A leader change restarted the delay of a suspended arena's trial

- **Found** with [the suspensions that outlasted their cause](bug-suspension-outlasts-its-cause.md).
- **Symptom.** A trial was due after 16 s. The leader was killed after 12 s, and the arena was still suspended after 22 s.
- **Cause.** Only the leader's `LiveArena` knew the time of the suspension, and a new one took the time of its own creation.
- **Fix.** Every member keeps the monotonic time at which it applied a suspension. That never precedes the commit, so no trial is early.
  A member that has restarted or loaded a snapshot since then uses the shortest delay, which costs one early trial per restart.
  Its first version failed the test, because a restarted member applies the suspension again and took that for its time.
- **Rejected.** A wall-clock time in the log changes the stored records, and makes trials depend on clock offsets. Always starting with the
  shortest delay would let each leader change, and each client that opens the arena, crash a simulator.
- **Test.** `TrialDelay.LeaderChangeDoesNotRestartTheTrialDelay`, which also checks that the trial is not early.
  `RestartOfAllMembersDoesNotRestartTheTrialDelay` covers restarts.
- **Cost:** an unused arena whose delay has passed gets its trial as soon as a client opens it. If it really crashes, a short visit
  then costs one simulator restart, at most once per delay.
