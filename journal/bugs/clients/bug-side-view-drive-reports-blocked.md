# A drive on open ground returns false in a side view (open)

An independent fault test ran `drive_distance(1)` in the `pendulums` template at a round trip of 200 ms. It returned false after 0.965 m, and 0.4.0 does the same offline.
Offline, the result is true at `input_delay_ticks` 1, false after 0.996 m at 4, and false after 0.967 m at 12.

The probable cause, from reading only: the last speeds are the remainder divided by 1.6 periods, which the ground's friction cancels, so `detect_obstacle` sees a stall.
A fix must compensate for friction in `RoverMotion` without pushing harder against real obstacles. None has been tried.

Test, expected to fail: `test_delayed_drive_arrives_in_a_side_view_scene`.
