"""Usage: python3 follow_line.py LINK"""

import sys

from tickarena import Robot, join_arena

robot = Robot(join_arena(sys.argv[1], name="Ada", claims_rover=True))

# Floor sensor 1 is on the left, and 3 on the right. Wheel speeds are in m/s.
robot.wait_for_round()
while robot.is_playing():
    if robot.read_floor_color(1) == "none":
        robot.set_wheel_speeds(1, 0.4)
    elif robot.read_floor_color(3) == "none":
        robot.set_wheel_speeds(0.4, 1)
    else:
        robot.set_wheel_speeds(1, 1)
robot.stop_wheels()
