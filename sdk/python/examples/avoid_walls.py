"""Usage: python3 avoid_walls.py LINK

Drives 10 m with asyncio, turning away from whatever the range sensor sees.
"""

import asyncio
import math
import sys

from tickarena import join_arena_async


async def main() -> None:
    async with await join_arena_async(sys.argv[1], claims_rover=True) as arena:
        distance = 0.0
        while distance < 10 and (start := arena.get_rover()):
            if min(arena.measure_range(angle) for angle in (-0.6, 0, 0.6)) > 1:
                arena.drive(2, 2)
            else:
                arena.drive(-0.8, 0.8)
            await arena.wait_for_tick(3)
            end = arena.get_rover() or start
            distance += math.hypot(end.x - start.x, end.y - start.y)
        print(f"Drove {distance:.1f} m")


asyncio.run(main())
