# A drive on open ground returned false in a side view

**Found by** an independent fault test: `drive_distance(1)` in the `pendulums` template, at a round trip of 200 ms, returned false after 0.965 m.

**Cause.** The last speeds are the remainder divided by 1.6 periods. The ground's friction cancels such a speed in each step, so `detect_obstacle` saw a stall.

**Fix.** Once a slow drive loses over half of its speed, the next ones add the measured loss, or twice their speed while the rover stands. The addition ends at 0.4 m/s, which is the
traction of one step, so the rover pushes no harder than in a fast drive. On a top-down floor without an obstacle it stays 0.

**Tests.** `RoverMotionFaults.DriveOnTheGroundOfASideViewArrivesUnlessAWallStopsIt`, `test_delayed_drive_arrives_in_a_side_view_scene`.
