# Matches (issue 40)
**Scene.** Bodies get `tags`. Optional `match`: title, instructions, countdown_s, duration_s, counters, teams (color, starts, area), zones (circle, box, polygon, line),
phases (permissions), floor_sensors, gripper, rules: `{"when":"enter","body":"ball","zone":"left","event":"Goal","actions":[{"type":"add","team":"Blue"}]}`.
Triggers: enter, leave, stay, counter, clock. Actions: add, set, return_body, remove_body, return_rovers, finish, eliminate, end_round.
Limits: 32 rules, 8 actions, 32 zones, 512 points, 8 teams, 4 counters, 1,000 tagged bodies. It is an optional suffix of the binary scene.

**State.** A null pointer without `match`: same hashes, checkpoints, frames. Otherwise a Scoreboard (round, phase, clock in steps, team and player rows, 16 recent events),
zone masks, grips, and the last 256 rounds or 16,000 rows. Rules run after each step by rule, then body id; no rule triggers another recursively; end_round and return_rovers act once, last.
A fork keeps all scores; its inherited rows get ids that no participant can have.

**Frames.** The view's extension sections: definition, status (clock as its start step), 16 event slots, 128 player buckets. 0 bytes on ordinary ticks; 0.3.0 clients ignore them.
Floor colors are a pure function of pose and zones, computed in the binding: no protocol change.

**Commands.** 12 set_gripper; 23 start_round (resets the scene), 24 end_round, 25 adjust_score (names its round), 26 set_team, 27 announce_names. 13 claim_team_rover is refused from every client:
the leader substitutes it for claim_rover if the session's ShareLink has a team, so tokens do not change.

**Names.** ParticipantRecord.approved_name, set by an AccessChange that also schedules announce_names, so spectators fetch GET /names on a change (jittered) and never poll.

**API.** actions start_round, adjust_score, set_team; GET /results[?csv=true] (replayed at the verified tick, as /controls); links take `team`. JSON and CSV are written once in C++.

**Could break it:** a checkpoint or snapshot at the goal tick (tested at every tick); forged checkpoints (validated, fuzzed); a repeated start_round (refused while a round runs);
a correction that arrives after the next start (round field); removal and rejoin in a round (the row stays eliminated).

**Files:** new src/simulation/match; world/*, view/* (few lines), scene/*, formats/command.*, access.proto, partition.proto, access_records.cpp, arena_sessions.cpp (1 line), gateway api, binding, SDKs, web, cli.

## State of rules.patch

Apply it with `git apply --3way`; its base is 5fcabbdb. Then run `tests/determinism/pin`.

- **Passed its new unit tests:** the world's rules, scene syntax, frame sections, and compilation of the six templates. The pinned hashes without a match were unchanged.
  The last edit of `command_test.cpp` was not run.
- **Compiled natively, never run:** team links, approved names, `/results`, the new actions, `tickarena match`, results in `tickarena replay`, the binding, the fuzz seeds.
- **Never run:** both SDKs, the starter programs and the web app. The WebAssembly build failed.
- **Missing:** `scripts/test lessons`, its fault test, the cost measurement, screenshots, docs/matches.md, the formats in frames.md and commands.md, and the changelog
  (`sumo` becomes a match, and a start inside a static body is refused; both fix M4).

Land the world and the web app together: without the latter, the ring of `sumo` is invisible.
