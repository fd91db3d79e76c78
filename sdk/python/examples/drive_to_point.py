"""Usage: python3 drive_to_point.py LINK"""

import math
import sys

from tickarena import join_arena

TARGET_X, TARGET_Y = 3, 2

with join_arena(sys.argv[1], name="Ada", claims_rover=True) as arena:
    while rover := arena.get_rover():
        distance = math.hypot(TARGET_X - rover.x, TARGET_Y - rover.y)
        if distance < 0.2:
            print(f"Arrived at tick {arena.drive(0, 0).result().tick}")
            break
        bearing = math.atan2(TARGET_Y - rover.y, TARGET_X - rover.x) - rover.angle
        speed = min(3, 2 * distance) * max(0, math.cos(bearing))
        turn = math.remainder(bearing, math.tau)
        arena.drive(speed - turn, speed + turn)
        arena.wait_for_steps(3)
