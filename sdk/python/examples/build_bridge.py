"""Usage: python3 build_bridge.py TEACHER_LINK

Hangs hinged planks between two posts. Best seen in an arena with gravity.
"""

import sys
from concurrent.futures import Future

from tickarena import CommandOutcome, join_arena

PLANK_COUNT = 8


def get_id(command: Future[CommandOutcome]) -> int:
    outcome = command.result()
    if outcome.status != "applied" or outcome.id is None:
        sys.exit(str(outcome))
    return outcome.id


with join_arena(sys.argv[1]) as arena:
    get_id(arena.set_paused(True))
    previous_id = 0
    for index in range(PLANK_COUNT + 2):
        kind = "dynamic" if 1 <= index <= PLANK_COUNT else "static"
        body_id = get_id(arena.spawn_body("box", index - 4.5, 3, width=0.9, height=0.2, kind=kind))
        if previous_id:
            anchors = {"anchor_a": (0.5, 0), "anchor_b": (-0.5, 0)}
            get_id(arena.create_joint("revolute", previous_id, body_id, **anchors))
        previous_id = body_id
    get_id(arena.set_paused(False))
    print(f"Built a bridge of {PLANK_COUNT} planks")
