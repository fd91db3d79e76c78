"""Usage: controller.py LINK SECONDS. Prints the share of a core that a 20 Hz controller uses."""

import sys
import time

from tickarena import join_arena

with join_arena(sys.argv[1]) as arena:
    arena.wait_for_tick(60)
    start_time, start_cpu_time = time.monotonic(), time.process_time()
    while time.monotonic() - start_time < float(sys.argv[2]):
        arena.drive(min(2, arena.measure_range()), 1)
        arena.wait_for_tick(3)
    print((time.process_time() - start_cpu_time) / (time.monotonic() - start_time))
