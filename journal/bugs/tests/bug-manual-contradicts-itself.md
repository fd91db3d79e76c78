# The manual of 0.4.0 contradicted itself, and the upgrade steps were incomplete

**Found by** a list of the manual's promises, and a comparison of both releases' manuals. Each statement was checked against the code.

| Statement | What holds |
|---|---|
| README: every acknowledged command is applied, and `outcome_unknown` follows a long outage | Not while its arena is suspended; it follows a restore, a forced recovery or trimmed history |
| Wall clocks affect only tokens and deletion | Also the numbers of log generations, and the expiry of a sleeping client's commands |
| A fence always names a body and field | Not beyond eight diagnoses at once |
| Viewers slow ticks only when all routers lag | Their sensors' rays count as a tick's cost |
| The log has format 3 | 4, after the finalization |
| A fork moves as its source would | Without the source's held forces and drives |
| The page's `arena` is the SDK's; **Waiting** means no room for viewers | It has no tokens; the label also stands for an arena's admission |
| `claim_rover` uses a free position; a scene without `kind` has no walls | It may use an occupied one; only with a list of `bodies` |
| Only `tickarena key` changes key states, and SIGHUP reads no sign-in keys | So does `up`, and it does |
| A restore writes nothing into a backup, and restart markers are in `/run/tickarena` | It writes `last_restore.json`; without systemd they are in `/dev/shm` |

The rotation of a token key now says that `--config` signs with the first key, also before that is enabled.

The changelog's steps lacked the new alert, the changes of the results' CSV, the limit on JSON values, and four changes for scenes and programs. The package now has the changelog.

**Tests.** `tests/package/run` compares the versions with the changelog. `tests/sdk_install/run` runs the TypeScript page's first example in an empty project, under the file name that the page gives.
`Rules.FullArenaAdmitsItsLastRover` shows that the [marginal search](../../world-version-4.md#starts) for a position fails no claim.
