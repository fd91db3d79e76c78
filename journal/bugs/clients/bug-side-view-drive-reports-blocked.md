# A drive on open ground returned false in a side view

**Found by** an independent fault test: `drive_distance(1)` in the `pendulums` template, at a round trip of 200 ms, returned false after 0.965 m.

**Cause.** The last speeds are the remainder divided by 1.6 periods. The ground's friction cancels such a speed in each step, so `detect_obstacle` saw a stall.

**Fix.** Once a slow drive loses over half of its speed, the next ones add the measured loss, or twice their speed while the rover stands. The addition ends at 0.4 m/s, which is the
traction of one step, so the rover pushes no harder than in a fast drive. On a top-down floor without an obstacle it stays 0.

**Regression.** An independent test found that a rover which cannot rest on a slope never stalled with the addition, so only the timeout ended its drive: after 12.8 s instead of 1.2 s on a
ramp of 0.5 rad. The addition now ends for good after 45 steps and eight periods without progress, and that drive returns false after 2.2 s.

At a delay of 12 ticks that still took 5.0 to 7.6 s on a floor tilted by 5 m/s², against 2.0 to 3.2 s without any addition. So the addition now begins only once a brake has held the rover,
and never after two that did not: 2.8 to 4.8 s. A drive from a moving start pays one or two periods for that brake. One brake was not enough, since three of 120 drives then failed
that had arrived. Without the test of progress, a drive that oscillates on a gentle slope took 17 s instead of 6.6 s, so that test stays, and such a drive is as slow as before.

**Tests.** `RoverMotionFaults.DriveOnASlopeThatNoBrakeHoldsIsBlockedWithinTwentyPeriods`, `RoverMotionFaults.DriveThatCannotRestOnASlopeEndsBeforeItsTimeout`, `RoverMotionFaults.DriveOnTheGroundOfASideViewArrivesUnlessAWallStopsIt`, `test_delayed_drive_arrives_in_a_side_view_scene`.
