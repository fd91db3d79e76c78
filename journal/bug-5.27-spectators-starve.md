# Spectators starved behind students

**Found by.** A benchmark of 2,000 arenas against release 0.1.0.

**How it showed.** Spectators' p99 latency was 5.5 to 11.5 s, with no fault.

**Cause.** A loop wrote to spectators only when no student waited. In a simulated loop that students fill, admitted
spectators fell 140 ticks behind in 3 s.

**Fix.** Once a spectator's next frame has waited ten ticks, spectators get every fourth write. In that scenario they
stay within 14 ticks, and students within 2.

**Failed attempts and limits.** The benchmark was not repeated, because it needs an idle machine. So it is not shown
that this was its only cause.

**Test.** `FanOutLoad.StudentsWhoFillTheLoopDoNotStarveAdmittedSpectators`.

**Cost.** On a saturated loop, students give up a quarter of the writes.
