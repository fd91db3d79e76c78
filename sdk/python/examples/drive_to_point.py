"""Usage: python3 drive_to_point.py LINK"""

import math
import sys

from tickarena import join_arena

TARGET_X, TARGET_Y = 3, 2

with join_arena(sys.argv[1], name="Ada", claims_rover=True) as arena:
    gain = 1.0
    while rover := arena.get_rover():
        tick = arena.tick_info.tick
        distance = math.hypot(TARGET_X - rover.x, TARGET_Y - rover.y)
        if distance < 0.2:
            print(f"Arrived at tick {arena.drive(0, 0).result().tick}")
            break
        bearing = math.atan2(TARGET_Y - rover.y, TARGET_X - rover.x) - rover.angle
        speed = min(3, 2 * distance) * max(0, math.cos(bearing))
        turn = math.remainder(bearing, math.tau)
        arena.drive(gain * (speed - turn), gain * (speed + turn)).result()
        arena.wait_for_steps(2)
        # Corrections that arrive late overshoot, so a long delay needs smaller ones.
        gain = min(1, 8 / (arena.tick_info.tick - tick))
