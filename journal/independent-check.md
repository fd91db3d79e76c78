# The independent promise check

The product's tests share its client and its authors' assumptions. `tests/independent` was written by
a model that read only the requirements, `docs/`, `--help` and `proto/history.proto`. Its README lists each
promise and its check.

## Design

| Question | Choice | Why |
|---|---|---|
| Partitions | A TCP relay on every peer link | Needs no privileges, unlike nftables. It delays, and blocks one direction while the other flows, which dropping packets cannot do to one TCP connection. I did not build the nftables version. |
| Which node opened a link | `sock_diag`, then `/proc/PID/fd` | With `peer_listen_address`, links do not leave from the node's own address, and the peer protocol is not documented. |
| Staleness on an overloaded machine | Compare the rule's `local_closed_at` with the first acknowledgement or frame that proved the tick closed | All clients share one monotonic clock, so the bound is exact and needs no tolerance. Slowness cannot fail it. Delaying frames by 400 ms while acknowledgements stay fast makes it sharp. |
| When the next disk may be damaged | As soon as `/readyz`, `is_degraded` and `log status` report a repair | It makes those indicators a checked promise: after damage to each member in turn, no original file is left. |
| Can the checks fire | 34 mutations of each run's own record | A fixed sample would stop matching the record's format. |

As a control of the whole harness, I restored old disks on all three members, which is outside the
assumptions. Nine checks failed, among them `saved_at_acknowledged_position`, `viewers_agree`,
`closed_ticks_gain_no_commands` and `arena_directory`.

## Results

At 6c5d948, on a shared 32-core machine with a load average of 60 to 100. No check failed.

| Seed | Members | Fault schedules | Commands | Frames and snapshots | Ticks |
|---|---|---|---|---|---|
| 1 (default run, 2 cores, 121 s) | 3 and 5 | 40 | 37,948 | 22,886 | 15,230 |
| 4 | 3 | 93 | 88,430 | 55,641 | 33,065 |
| 5 | 5 | 93 | 103,683 | 66,227 | 41,322 |
| 6 (disk and overlapping faults) | 3 | 40 | 50,235 | 29,076 | 19,222 |
| 7 (the same) | 5 | 40 | 55,342 | 34,150 | 22,111 |

Seeds 1 to 3 also passed on both sizes at 722236b, and seeds 1 and 8 at c9e18a8. The client and the frame decoder,
view hash included, worked on their first run, so the docs are enough to write them.

## Findings

No run lost, repeated or forked anything. Both findings concern the rate limit, and both were
settled by correcting the docs.

1. **The burst is 602, not 90.** At 03d3c59, `rate_limit_across_gateways` failed on all five seeds:
   for example, 200 commands of a new identity were saved within 24 ms. Without faults, an identity
   that sent 500 at once had 90 saved; 0.3 s later it opened epoch 2 and had 500 of 500 saved. A new
   session that starts at epoch 2 also had 500 saved. Later bursts got 12 to 15 per 0.35 s, so the
   long-run rate holds. protocol.md said 90, and sequencer.md said that a later epoch is credited
   "for the time since its last command", which would have been 11 commands. There is in fact a
   reserve of 602, which any client can reach by reopening.
2. **"30 per second is never refused" had an unstated condition.** A sender of 30 per second whose
   connection stalls for 5 s, and that keeps its epoch, had 60 of 150 commands refused. The leader
   cannot tell that from a burst. guarantees.md now requires a new epoch after 2 s.

The first finding changed a check. It had bounded every burst by 90, although the docs did name a
credit for later epochs, and an open that fails during a fault makes the next epoch 2. It now keeps
90 for first epochs and holds later ones to 602; those bursts grew from 200 to 800 commands so that
they can exceed it, and every fourth burst reopens on purpose. The same five seeds then passed. The
failed records did not include epochs, so their cause is inferred from the experiment and the reruns.

Second review, by a model that did not write the change: accepted. The old bound contradicted the
product's documented credit for a later epoch, and the requirements set no burst size. The new check still
fails for the defect that it exists for: with one bucket per gateway, all 800 commands would be saved.
The reserve cannot be much smaller, because a new leader knows nothing of an identity's earlier rate and
must admit the resend of up to 512 unresolved commands.

## Wrong guesses

- The first run passed, but some faults tested nothing: isolating a random router took 0.2 s, because
  earlier faults had moved every viewer to the other one. Targets are now nodes that a client uses.
- A background viewer that stalled for 20 s never got a slow-viewer snapshot. Frames of a small arena
  are tens of bytes, and filling the router's 64 KB took over 30 s. The stall is now a fault of its
  own, counted in bytes and ticks, in an arena whose bodies never rest.
- I expected bit flips to hit history segments at any point of a run. The first segment appears after
  some 3,000 ticks, and in one long run the idle arena stayed awake for 4,862 ticks under continual
  faults. Damage to each member in turn now comes last.
- I expected a flipped bit in a blob to go unnoticed until it is read, so that flipping every member
  in turn would lose it. No export or replay showed a loss.

## Second check: faults during procedures

By another model, after drains, graceful stops, revocations, imports, archival and backups were added.
The checks were written from the docs; the source was read only to explain and fix a failure. The
first suite still passed at fecf4f7 (124 checks and mutations, 112 s).

| Question | Choice | Why |
|---|---|---|
| How to hit a request that takes 10 ms | Delay the sequencers' links by 40 ms, send eight requests at once, and kill | With requests only in the background, 28 faults interrupted none of 66 imports. The targeted fault interrupted 12 of 18. |
| How to see an archival | The record blob of docs/storage.md | The API hides it by design. Faults of other roles fill the 70 s that it takes. |
| CI time | The three clusters run in parallel, given 4 cores each | One cluster would have taken their sum, and needs spares that the old faults do not expect. |
| Faults on several machines | The same load and checks against any gateways | Only `no_commit_without_quorum` and the waits need the fault schedule. |

### Findings

1. **A dead sequencer was `drained` before anything had moved.** The state counted the controller's
   plan, plus the node's own report if it was alive. After a restart of all nodes during a drain, the
   API said `drained` while `log status` showed the node as a voter of 15 partitions. The documented
   next step, removing it, then gives up a copy of partitions that may have no quorum without it.
   Leaders now report their present members, and a partition without a report counts as remaining.
   Reproduction: `--variant maintenance --faults drain_without_quorum`.
2. **A gateway cut off from the controller's leader accepted a revoked subject without limit**, 60 s in
   the reproduction (`--faults isolate_gateway`), while it kept serving through the other sequencers.
   Those now forward each map to the gateways and routers that it shows as down.
3. **Another gateway accepted a revoked subject 1 ms after the 201.** All gateways get the map at the
   same moment, and one of them answers. Waiting for confirmations would not close the window, since a
   gateway that is silent may be dead or serving; a lease or a read at the controller per request would,
   but clients must be able to join while the controller is down. I corrected the docs and not the
   product. My check had demanded a refusal everywhere from the answer on. It still does for students
   and links; for a subject it demands that of the answering gateway, that no gateway accepts a token
   that it has refused, and that an isolated gateway comes to refuse it.
4. **A restored arena does not always hibernate until it is used.** A new leader wakes it if it has
   scheduled commands. That is right, since they were acknowledged, so the docs changed. The check had
   required a plain prefix of the original; it now also requires those commands at their ticks.
5. **A restarted gateway opened command sessions of revoked subjects** before it had a cluster map; only
   HTTP waited for one. A full run hit it at least five times. Main had been fixed meanwhile, so I only
   added the reproduction `--faults in_isolation`.
6. **Commands logged warnings to standard output**, into their `--json` result. An untrusted
   certificate showed it. They now go to standard error.

One failure was the harness's: `history_has_no_gap` found tick 1,200 without a hash on 2 cores. A page
had ended with that tick unverified, as proto/history.proto allows, and the next page had later hashes.
The export now reads such ticks again; the check is unchanged.

### Wrong guesses

- My first reproduction of finding 1 killed a second sequencer, and passed: with no target for some
  partitions, the plan itself kept the node. The quorum has to be lost among nodes that look healthy.
- A run hung at its end. The likely cause is `asyncio.wait_for` in the WebSocket library, which can
  lose a cancellation, so the harness now cancels until a task has ended.

### Results after the fixes

On a shared 32-core machine at a load average of 60 to 130. No check failed in these runs.

| Run | Checks and mutations | Commands | Frames and snapshots | Time |
|---|---|---|---|---|
| Default, seed 1 | 265 | 106,484 | 74,044 | 207 s |
| Default, seed 4 | 265 | 92,455 | 91,447 | 240 s |
| `maintenance`, seeds 2 and 3 | 93 each | 119,768 | 85,002 | 212 and 216 s |
| `maintenance`, seed 1, on 2 cores | 93 | 58,107 | 57,177 | 294 s |
| An `init` cluster on loopback with all TLS; each host frozen and killed, then all at once | 86 | 14,574 | 13,221 | 50 s of load |

## On ten machines

Commit 5f28d9d ran on 4 sequencers, 3 simulators and 2 hosts with a gateway and a router, with TLS
toward clients and between nodes. The checker drove it from a tenth machine for 130 s, in its mode for an
existing cluster. The faults, in order: power loss of one sequencer; a sequencer and a simulator cut off;
every sequencer cut off from the others; a one-way partition; a disk limited to 20 operations per second;
power loss of all nine servers; a sequencer that returned with an empty disk; power loss of a gateway and
router. All 86 checks passed, over 57,284 commands and 28,361 ticks.

Seeds from 3,274,000 on, 101,400 of them in 78 ranges, passed the simulation at commit 2884989.
12,000 more passed at 5f28d9d. After the last product change, f142c77, the run on ten machines was repeated
with the same faults: 86 checks passed, over 53,572 commands.

## The check of 0.2.0

The check passed on 0.1.0, which lost acknowledged commands. Its members failed together, never seconds apart, and it
forced no recovery. With the new faults it fails on that release: two of five members keep committing in
`lose_majority_gradually`, and the variant `forced` ends with suspended arenas.

Two product changes had weakened the check without touching it. Restart markers turned `kill_all_nodes` into a
restart of intact members, so it now deletes the runtime directories. The SDKs moved their commands to routers
while the check used only gateways, so half of its sessions now use routers.

### Recovery on real processes

No run violated a promise. The times end when every student has saved a command and every viewer is live. They
were taken on a loaded machine, through the Python relay, and are no benchmark.

| Schedule | 3 members | 5 members |
|---|---|---|
| Members fail 5 s apart, or the last is cut off; the rest are wiped | No loss | No loss |
| The leader's process restarts while a minority is dead | 0.27 s | 0.31 s |
| The same on an old disk, twice | Pauses | Pauses |
| A member returns after 5 s, as the leader dies | 0.36 s | 0.30 s |
| `log declare-lost` after a reboot of all hosts | 0.8 to 1.4 s | 0.4 to 1.4 s |
| Routers cut from two of five simulators | 0.10 to 0.15 s | 0.10 to 0.26 s |
| The leader cut from all simulators, or from a gateway | 0.22 to 0.48 s | 0.36 to 0.75 s |
| Forced recovery with lagging survivors, from the replacements' start | 1.2 to 1.4 s | 0.4 to 1.0 s |

With 2,000 arenas, the leader was wiped while a lagging member had 322 scene files and the third was down; every
arena stayed readable. About 30 blobs were then corrupted on each member in turn, and all were repaired whenever `wait` returned.

One wrong guess: after a forced recovery, viewers received snapshots of abandoned ticks. They had resumed during the
pause, and the router repeated their own tick with its old closing time. The check permits exactly that.

### Physics through the command line

Twenty kinds of experiment with random sizes, speeds, masses and four gravities ran on `tickarena up`, and their CSVs were
compared with closed forms. One defect appeared, in one of about 300 glider collisions: an impact of two faces at the end of
a substep bounced on one corner, with an error of 15 to 23%. Random values rarely meet such a boundary, but round ones do
(a gap of 0.75 m at 0.4 m/s), so a sweep needs both. After the fix, the errors above 2% were up to 2.7% for gliders at 1 to 1.3 mm/s, 2.1% for a
4 mm amplitude at 24.8 m/s², and a small disc that reached the limit of 100 rad/s.

Arenas, forks and imports of 0.1.0 woke on engine 2. Replays, exports, imports and forks across that tick agreed, and both
SDKs replayed to the command line's hash. A fall with 113 paused ticks gave g = 9.810.

### Changed fault tests

| Test | Change | Verdict |
|---|---|---|
| `Storage.FailedSync…` | Two failed syncs | Weaker: an immediate second sync without a rewrite could pass. It fails one again, after the spare segment is ready |
| `Replicas.NewLeader…WithoutABurst` | The bound rounds up | Correct, but one tick wider. It now counts from the election instead of the restart |
| `BlobRepairerTest` | Dropped the first write of a blob, and the second shard | Both restored |
| `Quarantine.*` | The other member loses power, not its process | Needed to reach the quarantine. The first schedule is `Members.CancelledForcedRecovery…` |
| `Recovery.RepeatedCreation…` | One wiped disk instead of two | The same assertions, now within the fault assumptions |
| `Membership.*` | No demotion | Stricter |
| `Resume.ViewerAhead…`, `UpstreamFault.SteadyButLate…` | Relays are blocked | As strict: the relay would remove the fault |
| `is_live_among` | Five ticks of lag from 128 viewers | Looser by design, for paced audiences only |
| Damaged backup | Restores into an empty cluster | As strict: a merge now skips existing arenas |
| Chunked responses in this client | New | As strict: a body without its last chunk is no response |
| Spin | `markers` replaces `three`; two bounds moved to `--full` | `markers` has the same bounds and more transitions. The moved ones shrink the voter set, which the log no longer does |
| `tests/dst` | Exceptions for abandoned ticks and suspension; a new budget | The exceptions need a forced recovery, a suspension or a failed run. The budget follows the replication factor and `/readyz` |
| `tests/dst`, `LinkCut.*`, `CommandSessionTest`, HAProxy | Commands use routers | As strict for routers. Of the cluster-wide fault tests, only this check still sends commands through gateways, and it has no 0.5 s bound |

## Evictions, admission, programs, scores and the object store

The variants `overload` and `store`, and the checks of programs and scores, were written from the manual. Their author wrote the matches, so the check of scores is not independent.
No run found a violation in the product. Each ran once, on three cores of a machine with a load average of up to 190.

| Commit | Variants that passed |
|---|---|
| Between 69558649 and 15743e7f | `power` and `five`; `overload` and `maintenance`, apart from the two faults of the check below |
| 5fa572d2 | `store`, with 15 interrupted uploads; `three`, `forced` and `restore` at once, with seed 2 |
| 6a4e6481 | `overload`, with seed 2, beside `maintenance`, which was stopped from outside after 560 s, during its restore |
| 076385d5 | `maintenance`, with seed 2 |

The first `overload` run evicted a node of each role, and held 12 arenas as `waiting`. The test requires neither, since both depend on the machine's load.

Two faults were the check's own. `decoded_views` decoded each distinct payload once, so two arenas of one scene lost each other's first frames; it now does so per arena.
`corrupt_snapshot` flipped a bit in the match's trailer, which this client ignores; the match now starts after the classes.

## The check of 0.4.0

By a fourth model, which wrote no product code. It compared the manual's promises with the checks, and found these gaps.

| Promise | Before | Added |
|---|---|---|
| Every viewer, result and replay has the same score | The sum of corrections; no rule ran, and the frame's trailer was ignored | A model of the rules, and a decoder of the trailer |
| A rolling upgrade keeps all promises, and is reversible until finalized | The product's own tests | The variant `upgrade` |
| All promises hold above 64 nodes | The simulation | `large` |
| A controller's host can be replaced | The product's own tests | `hosts`, `five_hosts` |
| Lists, quotas and idempotency keys are exact, and commands expire | The simulation and regression tests | `owners` |
| Data and SDKs of earlier releases work | Stored directories | [Real upgrades](release-upgrades.md) |

Programs, evictions, power loss, five members and the object store had checks already. The new variants run only if named, so CI gains only the match's load.

**Scores.** Viewed positions are accurate to 4 mm, so they cannot decide a zone exactly. The model takes exact positions from the CSV, which
the stepper decides, and applies the rules itself. Its first run differed in one respect, the tick at which a `stay` period ends. Then 16 matches at once, with random
starts and ends, showed four rules that the manual lacked and now has: the phases in which a start, an end and a correction are declined, and that results omit
a countdown. Each time the product was right and the model changed. About 220 rounds then had no other difference.
After the model was written, its author read the product's test for a point in a zone, to confirm that boundaries are included.

**Findings.** No run lost, repeated or forked anything.

- Before a finalization, a gateway accepted a scene that the cluster's engine cannot load, and the arena was suspended. Fixed in 09ffec75.
- The first two `large` runs hung in the check's relay, which takes a core for several hundred links. In the second, routers reached simulators
  only through the controller's hosts, and got no frames once those were killed. Without the relay the same faults pass, so this variant cuts no link.

### Runs

All ran on a shared machine at a load average of 90 to 480. In the first two rows, one or two clusters shared three cores; the others had 12.

| Commit | Variants | Result |
|---|---|---|
| Between 30dbb57e and 8b95316c | All but `owners`, with seed 1; `large` also with seed 2 | Passed |
| b4b6be3b | With seeds 2 and 3: `owners`, `upgrade`, `hosts`, `five_hosts`. With seed 2: `three`, `five`, `overload`, `power`, `store` | Passed |
| 7c331e76 | `--all-variants`: 13 clusters and 421,000 commands, in 466 s on 12 cores | Every check passed. In `three`, two mutations went undetected |
| c6a51440, with the corrected mutations | `three`, `maintenance`, `overload`, `store` and `large`, at once | Passed |

Those two mutations added a copy of a `start_round`, and the record had an unanswered request with the same payload, which explains such a copy. They now doctor
an action with a unique payload, as they did before rounds repeated, and are detected in that record. A second reader accepted that. For the start and end of a round, the check therefore
bounds the logged copies only by the number of requests that were not refused with 429 or 503.

As a control of the whole harness, one run had a quota of 5 instead of 4, no idempotency keys, expiry ticks that were one too late, and a zone that was 1 cm too
large. Exactly `quota_holds`, `each_key_has_one_arena`, `never_saved_after_expiry` and `viewed_scores_follow_the_rules` failed.

The match lengthens `power` from 68 and 70 s to 76 and 75 s, in alternating runs.

### Changed tests

The diff of `tests/` from 1a665cb1 to 7c331e76 weakens no test. The pinned count of `two_rovers` rose by 6%, which [engine-speed](engine-speed.md) explains.

| Test | Change | Verdict |
|---|---|---|
| `spectator_pacer_test`, then `write_schedule_test` | Lost the return to one write per tick | Restored in its successor `spectator_queue_test`, with the documented bound of 83 |
| `HttpApiTest.Saturated…` | A join at capacity gets 200 | As strict: the design changed. Creation still gets 503, and `Placement.*` asserts that the arena waits and then starts |
| `SignalHandlerTest` | Results instead of errors | Stricter |
| `tests/dst/forced_recovery.cpp` | Counts the present sequencers | The same value in the earlier schedules |
| `check_teacher_actions` | Groups equal payloads, since rounds start repeatedly | The same condition for a single action; accepted by a second reader |
| `Members.LaggingFollowerKeeps…` | Ignores a temporary file | As strict for complete blobs |
