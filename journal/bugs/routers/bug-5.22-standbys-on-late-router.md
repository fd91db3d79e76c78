# Standby connections added load to a late router

**Found by.** Load tests of the second path (two-paths.md).

**How it showed.** Late frames make students use both paths, so a late router got more arenas to verify and more writes.

**Cause.** A router limited standbys only by its open files.

**Fix.** A router is late while a loop is overloaded or has had waiting students or late updates for 0.5 s, or while its main
loop is over 90% busy. It then refuses standbys, closes 64 per loop and sweep, and closes one that asks for alternating writes.
It accepts a promotion. Frames that arrive late do not count, since that router has CPU time for its standbys.

**Test.** `FanOutLoad.LateRouterDeclinesStandbysUntilItIsPunctualAgain`. The effect on latency was not measured.

**Cost.** Those students have one path until 10 s or more after the router's last refusal.
