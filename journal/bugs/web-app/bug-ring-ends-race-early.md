# A ring around a race ended the round before the last racer could finish

An independent browser test drew a Ring and a Finish. The editor set `remaining_players` to 1 for any elimination rule, and a finisher also counts as stopped.
It now does so only in scenes without a `finish` action, in whichever order the zones are drawn.

Test: tests/e2e/scene_editor.test.js.
