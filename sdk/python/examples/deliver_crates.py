"""Usage: python3 deliver_crates.py LINK"""

import math
import sys

from tickarena import Robot, join_arena

robot = Robot(join_arena(sys.argv[1], name="Ada", claims_rover=True))


def drive_to_depot() -> None:
    x, y = robot.get_x(), robot.get_y()
    robot.turn_to_heading(math.degrees(math.atan2(-y, -x)))
    robot.drive_distance(math.sqrt(x * x + y * y) - 3, speed=3)


robot.wait_for_round()
while robot.is_playing():
    # The distance is measured from the rover's center, which is 0.45 m behind its front.
    robot.drive_distance(robot.measure_distance() - 0.6, speed=3)
    if robot.close_gripper():
        drive_to_depot()
        robot.open_gripper()
        robot.turn_degrees(180)
    else:
        robot.turn_degrees(100)
