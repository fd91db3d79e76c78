# Journal

One entry per design decision: the problem, the options with their measurements, and what failed.
Entries keep their history, so their figures and names may be outdated; [docs/](../README.md#documentation)
describes the product as it is.

## Bugs

[bugs/](bugs/README.md) has one entry per bug, by area. [unmerged/](unmerged/README.md) has the entries of work after
release 0.2.0 that failed its checks and was not merged.

## Foundations

- [replication-lessons](replication-lessons.md): what lockstep games and replicated logs taught this design.
- [environment-and-simulation](environment-and-simulation.md): where to cut between logic and I/O, so that a seed reproduces a cluster.
- [simulation-schedules](simulation-schedules.md): why the sweep missed data loss, and what directed fault schedules found.
- [slow-simulation-seed](slow-simulation-seed.md): a seed that took two CPU minutes, because of its joints.
- [event-loop](event-loop.md): Asio, socket writes and a level-triggered epoll set.
- [tls-records](tls-records.md): TLS libraries compared, and TLS 1.3 records without OpenSSL's record layer.
- [shared-port](shared-port.md): port 443 for gateways and routers, without a proxy.
- [input-deadline](input-deadline.md): sampling input just before a tick.
- [heap](heap.md): jemalloc on prefaulted huge pages.
- [sequencer-memory](sequencer-memory.md): no leak, but fragmentation that khugepaged made resident.
- [peer-links](peer-links.md): the links between nodes.
- [link-relay](link-relay.md): tunnels around a cut between two roles.
- [name-resolution](name-resolution.md): lookups that outlive a dial, and racing a name's addresses.
- [directory-and-discovery](directory-and-discovery.md): no arena directory, and leaders that announce themselves.
- [one-control-plane](one-control-plane.md): one mechanism at every cluster size.
- [unity-build](unity-build.md): compiling each library as one unit.

## Log and storage

- [log-wal](log-wal.md): one write-ahead log for all partitions of a node.
- [log-failover](log-failover.md): fast failover without false elections.
- [commit-under-stalls](commit-under-stalls.md): what a stall costs a command, why elections help, resumed epochs (rejected), and five members against three.
- [log-recovery](log-recovery.md): recovery from an old, empty or damaged disk.
- [full-member-set](full-member-set.md): why stopped voters are no longer demoted.
- [restart-markers](restart-markers.md): rejoining after a process restart, incarnations, and declared loss.
- [forced-recovery](forced-recovery.md): making a forced recovery on the wrong member harmless.
- [recovery-plan](recovery-plan.md): one stored plan instead of negotiated generations.
- [log-generations](log-generations.md): keeping abandoned ticks out of replicas, routers and clients.
- [blob-durability](blob-durability.md): staged snapshots, lost blobs, quarantine and verification at start-up.
- [migration](migration.md): confirming old directories and backups instead of inferring their origin.
- [full-disks](full-disks.md): keeping the WAL's reserve for deletions.
- [owner-directory](owner-directory.md): a home partition for each owner's list, quotas and idempotency keys.
- [object-store](object-store.md): packs of one arena, logged intents, and deletion without listings.
- [stored-arenas](stored-arenas.md): archival, no blob index, backup and retention.
- [experiments](experiments.md): experiments as references to history, forks and the file format.

## Commands

- [command-outcomes](command-outcomes.md): epochs, the outcome table and the rate limit.
- [trimmed-outcomes](trimmed-outcomes.md): the outcome of a command in trimmed history.
- [command-batching](command-batching.md): holding commands at the gateway; removed, then kept.
- [small-arenas](small-arenas.md): the cost of a small arena and of a log entry, shared phases, and stepping on the event loop.
- [sequencer-cost](sequencer-cost.md): the sequencer's cost at 2,000 arenas.
- [command-expiry](command-expiry.md): refusing a command that the network has delayed, without a wall clock.
- [sequencer-admission](sequencer-admission.md): refusing arenas on a saturated sequencer.

## Simulation

- [stepper-design](stepper-design.md): the fixed-point SIMD stepper.
- [engine-sleep](engine-sleep.md): letting piles sleep without freezing slow bodies.
- [engine-impacts](engine-impacts.md): restitution that is symmetric and adds no energy.
- [engine-seams](engine-seams.md): swept contacts, seams, and what engine version 2 costs.
- [engine-locality](engine-locality.md): islands that distant bodies cannot change, and what that costs.
- [world-rules](world-rules.md): the world's rules, state hash and scenes.
- [engine-invariants](engine-invariants.md): keeping centers out of bodies, and bounds on regained energy and on ejection.
- [engine-speed](engine-speed.md): digests, narrow kernels, single joints, lanes of 64 bits and the cost of a tick.
- [energy-reserve](energy-reserve.md): bounding the work of position corrections.
- [joint-projection](joint-projection.md): closing overloaded joints in the step in which they open.
- [frozen-engines](frozen-engines.md): a replay-only copy of engine versions 1 to 3, and runs that exhaust each budget.
- [engine-5](engine-5.md): two engine versions in one stepper.
- [matches](matches.md): rules as hashed world state, their frames, their cost, and tests that need no idle machine.
- [round-attendance](round-attendance.md): who plays a round, and how presence enters the log.
- [motors-and-waiting-players](motors-and-waiting-players.md): a view extension for motors, and late joiners at the edge of the scene.
- [world-version-4](world-version-4.md): the drag command, the scene's body ids and lasting starts.
- [frame-codec](frame-codec.md): predicted, range-coded frames.
- [rover-sensors](rover-sensors.md): exact sensor readings beside the frames.
- [simulator-scheduling](simulator-scheduling.md): hosting thousands of replicas.
- [simulator-cost](simulator-cost.md): the cost of a replica's tick.
- [simulator-loss-gap](simulator-loss-gap.md): the tick gap when a simulator dies.
- [replica-supervision](replica-supervision.md): feeding, fencing and rebuilding replicas.
- [replica-placement](replica-placement.md): placing and moving replicas, and rolling restarts.
- [level-control-plane](level-control-plane.md): map deltas and links on demand.
- [controller-replacement](controller-replacement.md): a committed list of the controller's hosts.
- [rolling-upgrades](rolling-upgrades.md): link versions, and the cluster version that gates writers.
- [growth](growth.md): spreading existing arenas over added sequencers, without moving single arenas.
- [neighborhoods](neighborhoods.md): keeping a node's writes per tick independent of the cluster's size.

## Delivery

- [router-design](router-design.md): write queues, gaps and the second tier.
- [router-data-path](router-data-path.md): what a write, a command and a frame cost a router, and what reduced it.
- [router-wake-ups](router-wake-ups.md): a router's system calls, and rejected ways to save its hand-offs.
- [spectator-pacing](spectator-pacing.md): writing to spectators after a frame, and a router's profile beside its roofline.
- [fan-out](fan-out.md): batching and pacing under load.
- [shared-connection](shared-connection.md): commands on the router's connection, and pacing by the latency target.
- [fan-out-peers](fan-out-peers.md): fan-out against uWebSockets, NATS and `ws`.
- [other-transports](other-transports.md): why neither WebTransport nor TCP on AF_XDP is built.
- [two-paths](two-paths.md): commands on the view's connection, and a standby against loss and frozen routers.
- [fast-rebuilds](fast-rebuilds.md): checkpoints in the leader's memory or on demand, and replays that a class waits for.
- [control-loops](control-loops.md): evictions and moves that settle on noisy hosts, and leaders on the quiet ones.
- [slow-nodes](slow-nodes.md): evicting slow, lossy and flapping nodes.
- [reconnect-surges](reconnect-surges.md): TLS handshakes, overload and moving viewers.
- [school-day](school-day.md): 2,000 arenas on one machine, and flow control from routers.

## Clients and access

- [client-core](client-core.md): the wire format, resends and detecting a frozen server.
- [sdk-binding](sdk-binding.md): one client core for the browser, Node.js and Python.
- [student-identity](student-identity.md): one rover per link and name, and what a link's limit counts.
- [code-panel](code-panel.md): running a student's program without giving it the token.
- [web-recovery](web-recovery.md): outdated panels, and Firefox's WebSocket backoff.
- [web-rendering](web-rendering.md): drawing 5,000 bodies, and identities in the browser.
- [unattended-arenas](unattended-arenas.md): hibernation with moving bodies, and the owner's exception.
- [admission](admission.md): cgroup limits, overload warnings, and a prototype of admission by lateness.
- [usage-limits](usage-limits.md): sharing a node between identities, links and teachers.
- [streamed-experiments](streamed-experiments.md): a 448 MB lesson through a gateway, and safe retries.
- [standards-review](standards-review.md): tokens and HTTP against their RFCs.
- [gateway-and-tokens](gateway-and-tokens.md): tokens, authorization, floods and WebSocket parsing.
- [key-registry](key-registry.md): key states by command instead of inference, tokens without an origin, and isolated nodes.
- [revocation](revocation.md): revocation, the roster and teacher actions.
- [revocation-in-a-split](revocation-in-a-split.md): what a revocation can promise while the network is split.
- [request-keys](request-keys.md): idempotency keys of actions and links.
- [draft-sync](draft-sync.md): what "saved" means in the code panel.
- [node-authentication](node-authentication.md): mutual TLS between nodes.

## Operations and checks

- [test-scheduler](test-scheduler.md): running every check at once.
- [local-cluster](local-cluster.md): starting real processes without leaks or port races.
- [metrics](metrics.md): recording metrics, logging and the proxy.
- [load-benchmark](load-benchmark.md): a benchmark that checks the promises while it times them.
- [benchmark-blind-spots](benchmark-blind-spots.md): five checks that could not fail, and a lossy link under real TCP.
- [engine-upgrades](engine-upgrades.md): changing an arena's engine version; scenes, simulated time and lesson commands.
- [beginners-api](beginners-api.md): moves that are exact at any lag, the offline simulation, and Python without `await`.
- [stored-programs](stored-programs.md): versions in the arena's record, and saves that cannot overwrite each other.
- [large-records](large-records.md): splitting and pacing large records in the log.
- [baseline](baseline.md): the commit against which later work is measured.
- [release-measurements](release-measurements.md): the release against the baseline, run by run.
- [faults-on-separate-machines](faults-on-separate-machines.md): power loss and partitions on real hosts.
- [full-scale](full-scale.md): the full load on 114 hosts, and what limits its latency.
- [time-at-full-size](time-at-full-size.md): where a command's time goes on 110 hosts, beside the limit.
- [independent-check](independent-check.md): a client and checkers written from the docs alone.
- [release-upgrades](release-upgrades.md): clusters and SDKs of 0.1.0 to 0.3.0, upgraded by the manual's steps.
- [release-review](release-review.md): defects found by reading, and assumptions about libraries and the kernel.
- [second-release-review](second-release-review.md): joined imports, a blocked backup, and what else was read.
- [reproduction-cases](reproduction-cases.md): eight scripts that showed bugs of 0.4.0, and whether their adapted copies hide any.
- [fuzzing](fuzzing.md): fuzzing, ThreadSanitizer and RFC 6455 conformance.
- [release-timing](release-timing.md): new workloads, each feature through each interface, and the main job under TLS.
- [shorter-manual](shorter-manual.md): what left the manual to keep it within its limit, with the figures of earlier releases.
