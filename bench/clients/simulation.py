"""Prints the steps per second of CPU time of an offline maze with one rover, three times each."""

import math
import time

from tickarena import Simulation

STEP_COUNT = 15_000


def measure_rate(interval_ticks: int) -> int:
    """A controller reads 8 rays and drives every `interval_ticks`. Each step is one call."""
    simulation = Simulation({"kind": "maze"})
    simulation.enable_sensors([index * math.tau / 8 for index in range(8)])
    start_time = time.process_time()
    for index in range(STEP_COUNT):
        if index % interval_ticks == 0:
            reading = simulation.get_reading()
            is_clear = reading is not None and reading.ranges[0].distance > 1.5
            simulation.drive(2 if is_clear else -1, 2, 120)
        simulation.step()
    return round(STEP_COUNT / (time.process_time() - start_time))


for interval in (100, 3, 2, 1):
    print(f"interval_ticks={interval}", *(measure_rate(interval) for _ in range(3)))
