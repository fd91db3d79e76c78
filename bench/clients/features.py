"""Usage: features.py INPUT_JSON. Prints the seconds that each feature takes, as JSON."""

import json
import sys
from pathlib import Path

from tickarena import Api, join_arena, load_replay, write_csv
from timing import durations, time_action

inputs = json.loads(sys.argv[1])
api, links = Api(inputs["dashboard"]), inputs["links"]
arena_id = links["id"]
first_tick, last_tick = inputs["range"]["firstTick"], inputs["range"]["lastTick"]
scene_text = Path(inputs["sceneFile"]).read_text(encoding="utf-8")
time_action("create_from_template", lambda: api.create_arena("Python", inputs["template"]))
time_action("create_from_file", lambda: api.create_arena("Python", scene_text))
with time_action("join", lambda: join_arena(links["student"])) as student:
    assert time_action("first_command", lambda: student.drive(1, 1).result()).status == "applied"
with join_arena(links["teacher"]) as teacher:
    time_action("teacher_action", lambda: teacher.set_spawn_locked(False).result())
time_action("roster", lambda: api.get_roster(arena_id))
time_action("list", api.list_arenas)
saved = time_action("save", lambda: api.save_experiment(arena_id, "Python", first_tick, last_tick))
file_content = time_action("export", lambda: api.export_experiment(arena_id, saved.id))
time_action("import", lambda: api.import_experiment(file_content))
time_action("fork", lambda: api.fork_arena(arena_id, saved.id))
time_action("replay", lambda: load_replay(links["spectator"], saved.id).verify())
replay = load_replay(links["spectator"], saved.id)
csv_file = Path(inputs["directory"], "python.csv")
time_action("csv", lambda: write_csv(csv_file, replay.measure([inputs["body"]["id"]])))
print(json.dumps(durations))
