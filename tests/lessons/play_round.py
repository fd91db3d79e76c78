"""Usage: python3 play_round.py DASHBOARD_LINK

Plays one round with each part of the Python SDK that concerns matches.
"""

import sys

from tickarena import Api, join_arena, load_replay

SCENE = {
    "linear_damping": 2,
    "permissions": {"is_drive_only": True},
    "bodies": [{"size": [0.5, 0.5], "position": [0.8, 0], "tags": ["crate"]}],
    "match": {
        "countdown_s": 0,
        "floor_sensors": [[0, 0], [0, 1]],
        "gripper": {"tags": ["crate"]},
        "teams": [
            {"name": "Red", "color": "#ff0000", "rover_starts": [{"position": [0, 5]}]},
            {"name": "Blue", "color": "#0000ff", "rover_starts": [{"position": [0, 0]}]},
        ],
        "zones": [
            {"color": "#ffffff", "radius": 0.5},
            {"name": "depot", "size": [2, 20], "position": [-2, 0]},
        ],
        "rules": [
            {
                "when": "enter",
                "body": "crate",
                "zone": "depot",
                "event": "Delivery",
                "actions": [{"type": "add"}, {"type": "end_round"}],
            }
        ],
    },
}

api = Api(sys.argv[1])
arena_id = api.create_arena("Python", SCENE).id
teacher_link = api.create_link(arena_id, "teacher").url
student_link = api.create_link(arena_id, "student", team="Blue").url
with join_arena(teacher_link) as teacher, join_arena(student_link, name="Ada") as student:
    assert student.is_drive_only()
    assert student.get_match()["gripper_reach"] > 0
    assert student.get_floor_colors() == ["#ffffff", None]
    assert teacher.start_round().result().status == "applied"
    assert student.set_gripper(True).result().status == "applied"
    while student.get_scoreboard()["phase"] != "finished":
        student.drive(-2, -2)
        student.wait_for_tick(3)
    assert student.get_floor_colors() == [None, None]
    api.adjust_score(arena_id, 5, team="Red")
    api.approve_names(arena_id, {student.participant_id: "A."})
    assert api.get_approved_names(arena_id) == {student.participant_id: "A."}
    [result] = api.get_results(arena_id)["rounds"]
    assert result["time_s"] == student.get_clock()["elapsed_s"]

assert [(team["name"], team["score"]) for team in result["teams"]] == [("Red", 5), ("Blue", 1)]
assert [(player["name"], player["score"]) for player in result["players"]] == [("Ada", 1)]
assert '1,player,1,"Blue"' in api.export_results(arena_id)
events = load_replay(teacher_link).list_events()
assert [event["kind"] for event in events] == ["round_start", "rule", "round_end", "correction"]
print("Played 1 round")
