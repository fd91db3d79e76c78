# Absent students and the teacher's parked rover won rounds

**Found by.** An independent browser test, and an independent test of the manual.

**How it showed.** A student who had left won sumo without moving, and kept a race from ending. So did a teacher who had pressed an arrow key, who also took a position in a team.

**Cause.** Every rover was a player. The world knew nothing of connections, and did not keep who is a teacher.

**Fix.** [Round attendance](../../round-attendance.md).

**Failed attempt.** At first a teacher still counted toward her team's size after a round that she had played alone, so the first student joined the other team.

**Test.** `AttendanceTest.*`, and `tests/lessons/attendance.test.js` on a real cluster.

**Cost.** Engine version 5, and 4 bytes in `start_round` for each range of absent participants. A teacher who wants to compete joins with a student link.
