# Bugs: clients

The client core and the SDKs.

- [A join returned a closed client, or participant id 0](bug-3.13-join-result.md)
- [A client of protocol 1 stalled, and took results from another generation](bug-3.14-protocol-version-1.md)
- [`get_rover()` returned another student's rover](bug-3.14-rover-of-another-generation.md)
- [The TypeScript `status` event stayed `stale` on a live view](bug-3.21-status-event-stays-stale.md)
- [A replay's first row was paused although its tick had stepped](bug-3.22-first-row-is-paused.md)
- [A client gave definite outcomes for commands of a replaced history](bug-3.4-client-across-generations.md)
- [An open client mixed the ticks before and after a restore](bug-3.4-open-client-after-restore.md)
- [Both SDKs dropped a command that was followed by `close()`](bug-3.7-command-before-close.md)
- [The TypeScript SDK crashed on a long replay and on a proxy](bug-5.10-typescript-crashes.md)
- [A captive portal closed clients, a join exceeded its timeout, and one name got two rovers](bug-5.11-joins.md)
- [The ticks of sensor readings descended](bug-5.19-sensor-ticks-descend.md)
- [Python: no reconnection, a deadlock, and a view that lagged with TLS](bug-5.9-python-threads.md)
- [`AsyncArena.close()` blocked its event loop](bug-async-close-blocks.md)
- [A busy asyncio loop makes the Python view stale](bug-asyncio-loop-starves-view.md)
- [One press of +1 added two points](bug-browser-resends-post.md)
- [Regressions of the fixes for rays, Push, Stop and Python's waits](bug-client-fix-regressions.md)
- [Open clients closed before the restore could run](bug-clients-close-before-restore.md)
- [The TypeScript SDK ignored options that are class getters](bug-command-ignores-getters.md)
- [A client sent an old command after a sleep](bug-command-sent-after-sleep.md)
- [The results CSV misled spreadsheets, and history rows differed between clients](bug-csv-differs.md)
- [A move was blocked on an open floor after a late command](bug-delayed-drive-counts-as-stall.md)
- [One faulty host behind a domain made joins fail or take 60 s](bug-faulty-host-of-a-domain.md)
- [`open_gripper()` returned although its command was refused](bug-gripper-hides-refusal.md)
- [The Gymnasium environment broke four rules of its interface](bug-gymnasium-contract.md)
- [A join returned without a rover if its claim failed](bug-join-ignores-failed-claim.md)
- [A view on a long round trip changed router forever](bug-long-round-trip-reconnects.md)
- [Moves succeeded off their target, failed on an open floor, or never ended](bug-move-misses-target.md)
- [A Simulation ordered a tick's commands differently from a live arena](bug-offline-command-order.md)
- [An outcome search that outlasts the open timeout blocks its session](bug-outcome-search-outlasts-open-timeout.md)
- [Clients of protocol 1 took results from abandoned ticks](bug-protocol-1-cannot-rewind.md)
- [An asyncio command raised an error and was applied](bug-python-command-raises-after-sending.md)
- [Command loops in several Python threads starved the connection](bug-python-commands-starve-view.md)
- [Python: an error hung a process pool, and a copied Simulation crashed](bug-python-copies-and-pickles.md)
- [In Python, a failed spawn named the rover](bug-python-failed-spawn-id.md)
- [Ctrl-C deadlocked a Python controller that polled `done()`](bug-python-future-lock.md)
- [Python reported a refused import as "cannot reach"](bug-python-import-hides-refusal.md)
- [After an interrupted seek, a Python replay named the wrong tick](bug-python-interrupted-seek.md)
- [A proxy's JSON error raised `TypeError` in Python](bug-python-proxy-json-error.md)
- [One Python query mixes ticks](bug-python-query-mixes-ticks.md)
- [A loop of Python queries starved the view](bug-python-query-starves-view.md)
- [Python never tried a router's second address](bug-python-second-address.md)
- [Python dropped the last commands of a signal handler or a forked process](bug-python-signal-and-fork.md)
- [A wait in a Python signal handler blocks the client](bug-python-signal-handler-wait.md)
- [An interrupt or `cancel()` broke a Python Simulation](bug-python-simulation-interrupt.md)
- [Python's wait returned on a backlog](bug-python-wait-reads-backlog.md)
- [A score correction succeeded and was never applied](bug-remembered-key-drops-correction.md)
- [JavaScript commands dropped arguments](bug-sdk-drops-arguments.md)
- [A fast control loop got its commands applied 2 s late](bug-sdk-flood-delay.md)
- [A value that is no id named another object](bug-sdk-id-arguments.md)
- [More than 16 connected sessions of one identity evicted each other](bug-sessions-evict-each-other.md)
- [A drive on open ground returned false in a side view](bug-side-view-drive-reports-blocked.md)
- [A slow downlink made the SDKs refuse a third of their commands](bug-slow-link-refuses-commands.md)
- [A client's doubled timeouts lasted through a healthy connection](bug-timeout-backoff-never-expires.md)
- [A turn miscounted its revolutions after a snapshot](bug-turn-miscounts-after-snapshot.md)
- [After a failed seek, a TypeScript replay named the wrong tick](bug-typescript-failed-seek.md)
- [Both SDKs said `unavailable` for a request that took effect](bug-unavailable-after-change.md)
- [A declined correction or team change looked done](bug-unknown-result-reported-as-success.md)
- [Open clients hung after a return from a restored cluster to its earlier disks](bug-view-after-return-to-earlier-disks.md)
- [A pause made a program skip a movement](bug-wait-counts-paused-ticks.md)
- [A wait for ticks blocked after a forced recovery](bug-wait-for-tick-after-rewind.md)
- [Wheel speeds lapsed in a slow sensor loop](bug-wheel-speeds-lapse.md)
- [Gymnasium gave no reward for a goal, and Python measured a range at NaN](bug-team-reward-and-nan-range.md)
