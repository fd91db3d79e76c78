# Small faults of a first week

**Found by** an independent test of the manual.

| How it showed | Fix |
|---|---|
| A team's link from an SDK admitted 100 of 150 students | The default limit is 300, as in the web app and the command line |
| `match results` printed `\"` in names, and only the first counter | Tables escape only control characters, and the results have all counters |
| A token with a Windows line ending gave "bad line ending" | The command line trims it |
| `init --domain` accepted a host's name, and its records led that name to all hosts | It is refused |
| The error for curly quotes in a scene named other causes | It names them |

The manual now has the example's file name, the thresholds of floor colors, and the interval between a reset and a round.

**Not fixed.** LibreOffice reads the names `007` and `1e5` as numbers, although they are quoted.

**Tests.** `tests/lessons/sdk.test.js`, `test_domain_that_names_one_of_the_hosts_is_refused`, `SceneDocument.*`.
