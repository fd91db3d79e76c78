# `wait` and the redundancy report succeeded without redundancy

- **Found by** independent tests of the operator's tools, the cluster and the HTTP API; the missing controller host by reading.
- **How it showed.** No problem was listed, and the next step of a rolling restart paused arenas.

| Trigger | Cause | Fix |
|---|---|---|
| A node froze just before | It counted as alive for up to 2 s, and `wait` looked for 1 s | Before it answers with an empty list, the gateway has the controller ask every node for a report |
| A replica fell behind | `has_caught_up` was never cleared | A replica counts while it responds and is within 30 ticks of the verified tick |
| Links were cut | Relayed links counted like direct ones | Nodes report missing and relayed links. A missing one is a problem, and so is a relayed one with fewer than two possible relays |
| A controller host was dead for an hour | It left the map | A controller host that the map lacks is down |

- **Rejected.** A longer confirmation in `wait`, which leaves the HTTP report wrong. Listing every relayed link, which blocks a
  safe restart. Failing `/readyz` for a relayed link: such a node does its job.
- **Test.** `RedundancyReport.*` in tests/unit/app/node.
- **Cost.** An empty report costs two further maps and one report per node. With a silent node, the answer waits for that
  node's timeout. `wait` does not return while an overloaded simulator lags. The messages between nodes have new fields.

## `/readyz`

A comparison with its documented meaning found two wrong successes.

| Node | Cause | Fix | Test |
|---|---|---|---|
| A restarted sequencer, far behind its leader | It compared its applied entries with its own commit index | It is unready while over 60 entries behind | `Members.RestartedMemberIsReadyOnlyOnceItHasCaughtUp` |
| A gateway without the controller | It counted live simulators and routers in a map that nobody updated | It then counts only those that a sequencer reaches | `GatewayReadiness.*`, `ReadinessWithoutControllerTest` |

Answering 503 whenever the controller has no leader was built and undone. Arenas run without the controller, and
`ProcessFailure.ArenaRunsAndClientsReconnectWithoutTheController` requires a restarted gateway to become ready then. Instead, each
sequencer tells its peers which simulators and routers answer it, in one new message per change.
A first version also required the map's `is_alive`, and so stayed at 503 after a router had returned during the outage.

A simulator with a lagging replica stays ready: it does its job, and the redundancy report lists the arena.
Such a replica catches up at niceness 10. After a cut of 60 s, with 4,900 bodies, `wait` took 58 s at a load average of about 100 on
32 cores, and failed at its limit of 120 s at a load of about 200. See [the fix](../log-and-storage/bug-starved-catch-up.md).
