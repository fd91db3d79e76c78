"""Usage: python3 avoid_walls.py LINK

Drives 10 m with asyncio, turning away from whatever the range sensor sees.
"""

import asyncio
import math
import sys

from tickarena import join_arena_async


async def main() -> None:
    async with await join_arena_async(sys.argv[1], name="Wall avoider", claims_rover=True) as arena:
        arena.enable_sensors(angles=(-0.6, 0, 0.6), range_max=2)
        reading = await arena.wait_for_reading()
        distance = 0.0
        while distance < 10:
            if min(ray.distance for ray in reading.ranges) > 1:
                arena.drive(2, 2)
            else:
                arena.drive(-0.8, 0.8)
            start, reading = reading, await arena.wait_for_reading(3)
            distance += math.hypot(reading.x - start.x, reading.y - start.y)
        print(f"Drove {distance:.1f} m")


asyncio.run(main())
