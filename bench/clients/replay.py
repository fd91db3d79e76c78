"""Usage: replay.py EXPERIMENT_LINK BODY_ID. Prints the seconds that each step takes, as JSON."""

import json
import sys
import time

from tickarena import load_replay

times = [time.monotonic()]
replay = load_replay(sys.argv[1])
times.append(time.monotonic())
replay.measure([int(sys.argv[2])])
times.append(time.monotonic())
replay.seek(replay.first_tick + 24_480)  # midway between two keyframes
times.append(time.monotonic())
durations = [round(end - start, 3) for start, end in zip(times, times[1:])]
print(json.dumps(dict(zip(("load", "measure", "seek"), durations))))
