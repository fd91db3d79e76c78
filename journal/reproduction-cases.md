# Eight reproductions that no longer ran

The bugs of 0.4.0 were reported with scripts that show them on real processes. Eight of those fail, or cannot run, on 0.5.0 (25004cad), so each got an adapted copy.
A copy can hide a bug, so a reader who wrote neither ran each against both releases' servers: it must show the bug on 0.4.0.

| Script | Why the original fails | Change in the copy | 0.4.0 | 0.5.0 |
|---|---|---|---|---|
| A wake without its object | The leader still has the deleted object in its cache, so the arena wakes, and applies its command | The sequencers restart first | No error; `wait` fails | `corrupt_data` on all four sockets |
| Errors of a hung store | The same cache answers the request | The same | `no_quorum` | `unavailable` |
| Correcting an inherited score | It sends the printed `participant_id`, which [could name a stranger](bugs/requests/bug-inherited-score-not-correctable.md) | It sends `inherited_id` | 409 | 200 |
| Abandoned replays | It waits for 150 ticks since a checkpoint, and that arena now has at most 75 | It waits for 80% of the observed maximum, or 150 | A round starts after 50 s | After 81 ms |
| A merge after lost inputs | Its student is not connected, and so has no result | The student connects | Succeeds | `conflict` |
| A held arena blocks a restart | It finds held arenas by their replicas, which they now drop | By their verified tick | `wait` fails | Succeeds |
| A held arena never hibernates | The same | The same | Two of three stay awake | It hibernates |
| `unavailable` after a change | The SDKs no longer retry, so it reads the score before the gateway is back | It waits for the gateway | With that release's SDKs, each correction counts twice | Once |

**Verdict.** All eight originals are outdated by intended changes, and the copies keep their criteria. None shows an open bug.
Repeating the correction on the command line showed that `match results` did not print `inherited_id`, which is fixed.

Each figure is one run on three cores. The replays' script expects six: here both releases refused its creation for capacity, so only the start of a round measured the delay.
A lost object stays unreported while the cache serves it. Once it is reported, its partition probes it, which was 2 requests per second without any client.
