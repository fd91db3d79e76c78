"""Usage: python3 first_steps.py LINK"""

import sys

from tickarena import Robot, join_arena

robot = Robot(join_arena(sys.argv[1], name="Ada", claims_rover=True))

# Distances are in meters, and turns in degrees to the left.
for corner in range(1, 5):
    robot.drive_distance(2)
    robot.turn_degrees(90)
    print(f"Corner {corner} {robot.get_x():.1f} {robot.get_y():.1f}")
