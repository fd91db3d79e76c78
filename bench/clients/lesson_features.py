"""Usage: lesson_features.py INPUT_JSON. Prints the seconds that each feature takes, as JSON."""

import json
import sys

from tickarena import Api, Simulation, load_replay
from timing import durations, time_action


def run_steps(simulation: Simulation, step_count: int) -> None:
    for _ in range(step_count):
        simulation.drive(2, 2.2)
        simulation.step()


inputs = json.loads(sys.argv[1])
api, links = Api(inputs["dashboard"]), inputs["links"]
arena_id = links["id"]
time_action("results", lambda: api.get_results(arena_id))
time_action("results_csv", lambda: api.export_results(arena_id, has_inputs=True))
time_action("list_programs", lambda: api.list_programs(arena_id))
time_action("get_program", lambda: api.get_program(arena_id, inputs["programId"]))
time_action("list_arenas", api.list_arenas)
time_action("replay", lambda: load_replay(links["spectator"], inputs["experiment"]).list_events())
with time_action("create_simulation", lambda: Simulation(inputs["scene"])) as simulation:
    time_action("simulation_steps", lambda: run_steps(simulation, inputs["stepCount"]))
print(json.dumps(durations))
