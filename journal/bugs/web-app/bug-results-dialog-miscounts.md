# The Results dialog credited the wrong team, counted a correction twice, and went stale

Found by an independent browser test. Rows were sorted by rank after each correction, so a second +1 at one spot credited another team. A correction whose response
was lost looked failed, with its error behind the dialog, and a second press counted again. An open table never changed.

Rows now keep the order that they had when the round was selected, and the table is fetched every 3 s, which costs a gateway one replay from the newest checkpoint.
A correction is a command of the teacher's session instead of an HTTP request, so it is repeated until its outcome is known and applies once. An idempotency key for
`POST /actions` was the alternative, but an older gateway would refuse the field during an upgrade.

The overlay also omitted a correction of an earlier round, or after Reset, and the replay did not name its round. Show on a goal showed the kick-off, which has the goal's tick.

Tests: `web_results.test.js`.
