"""Usage: python3 plot_experiment.py LINK EXPERIMENT_NAME OUTPUT.png

Replays a saved experiment, and plots the exact motion of its first rover or moving body. Also
writes OUTPUT.csv. Needs matplotlib.
"""

import sys
from pathlib import Path

from matplotlib.figure import Figure
from tickarena import load_replay, write_csv

link, experiment_name, output_file = sys.argv[1:]
replay = load_replay(link, experiment_name)
replay.seek(replay.last_tick)
body = min(
    (body for body in replay.get_bodies() if body.kind != "static"),
    key=lambda body: (body.kind != "rover", body.id),
)
rows = replay.measure([body.id])
write_csv(Path(output_file).with_suffix(".csv"), rows)

figure = Figure(figsize=(8, 7), layout="constrained")
position, speed, energy = figure.subplots(3, sharex=True)
times = [row.time for row in rows]
position.plot(times, [(row.x, row.y) for row in rows], label=["x", "y"])
position.set(ylabel="Position (m)", title=f"Body {body.id}")
position.legend()
speed.plot(times, [row.speed for row in rows])
speed.set(ylabel="Speed (m/s)")
energy.plot(times, [row.kinetic_energy + row.potential_energy for row in rows])
energy.set(xlabel="Time (s)", ylabel="Energy (J)")
figure.savefig(output_file)
print(f"Plotted {len(rows)} ticks of body {body.id}")
