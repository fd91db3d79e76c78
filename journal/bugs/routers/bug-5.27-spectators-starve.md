# Spectators starved behind students

**Found by.** A benchmark of 2,000 arenas against release 0.1.0.

**How it showed.** Spectators' p99 latency was 5.5 to 11.5 s, with no fault.

**Cause.** A loop wrote to spectators only when no student waited. In a simulated loop that students fill, admitted
spectators fell 140 ticks behind in 3 s.

**Fix.** Once a spectator's next frame has waited ten ticks, spectators get every fourth write. In that scenario they
stay within 14 ticks, and students within 2.

**Failed attempts and limits.** In three alternating runs of `school_day`, the spectators' p99 fell from 12-25 s at
c174df9 to 0.6-1.4 s at 211b1af. The longest single waits at 211b1af were still 3, 19 and 23 s. At cc87260, which
also serves joiners on a saturated loop, they were 0.7 to 0.9 s, against 6 to 36 s at c174df9.

**Test.** `FanOutLoad.StudentsWhoFillTheLoopDoNotStarveAdmittedSpectators`.

**Cost.** On a saturated loop, students give up a quarter of the writes.
