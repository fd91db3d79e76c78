# New workloads, and each feature through each interface

All figures are from a 32-core AMD EPYC virtual machine that builds and tests kept at a load average of
20 to 150. Timed runs had scheduling priority, but shared cores and caches: the commit p99 alone was 6
to 9 ms. Compare rows, not targets; [performance.md](../docs/performance.md) has the quiet machine.

## Three new workloads

They were written before any of them ran, and together use every key and value of the format. No run
had a violation or a failure, and the only refusals were `rate_limited`, in the groups with over-limit
students. The first runs of the last two overlapped.

| Workload | Content | Student p99 outside faults | Cores |
|---|---|---|---|
| `bell_schedule` | 347 arenas of every kind; classes stop and start at once | 23 to 32 ms; 335 ms in `workshop` | 14 |
| `tournament_outages --tls --peer-tls` | Surges and churn; router, gateway, simulator and machine faults | 26 to 27 ms | 9 |
| `maintenance_window` | Restarts, old and empty disks, divergence, a lost quorum | 26 ms; 61 ms in `bridge_labs` | 8 |

### A student waited 2.4 s for a silent router

A client notices silence after 0.4 s, so the remaining 2 s looked like its connect timeout. I first
suspected starved TLS handshakes. The cause was the URL list: a redirect, here from an earlier drain,
did not advance its index, so the "next" router could be the current one. The client connected to the
silent router again. The index now follows a redirect. One run each:

| `tournament_outages` | Before | After |
|---|---|---|
| Longest student latency, `final` and `heats` | 2,447 and 2,497 ms | 684 and 735 ms |
| Student p99 with faults | 375 and 519 ms | 215 and 313 ms |
| Recovery from the partitioned router, spectators included | 3.1 s | 2.1 s |

`tick_gap_ms_max` hid it, because it counts gaps on one connection only.

### An overfilled floor falls behind (not fixed)

In `workshop`, up to 60 students spawn and link bodies 20 times a second on an empty floor, until the
arena refuses with `arena_full`. The slowest arena ticked at 54.8 Hz and views were 0.3 s late. Alone,
one such arena kept 59.9 Hz with a p99 of 86 ms, and its three replicas averaged 1.4 cores over a run
that starts empty. The profile is flat: the contact solver, its preparation and the narrow phase, with
6% in `is_collision_disabled`. A real gain needs fewer contacts, which changes engine version 1. Lower
quotas should avoid it. `bridge_labs` has a similar command mix and up to 120 students; I did not profile it.

## Features by interface

`node bench/clients/features.js`, one run, in seconds, as small / large. Small is the playground, a
scene file of 10 bodies, 20 participants and under 30 arenas. Large is a stirred pile of 4,970 bodies,
a 1.3 MB scene file of 4,900 polygons, 310 participants and about 180 arenas. The experiment has 20 s.

| Feature | HTTP | CLI | TypeScript | Python | Browser |
|---|---|---|---|---|---|
| Create from template | 0.005 / 0.007 | 0.045 / 0.031 | 0.006 / 0.018 | 0.008 / 0.01 | 0.05 / 0.12 |
| Create from file | 0.005 / 0.055 | 0.045 / 0.14 | 0.006 / 0.14 | 0.004 / 0.13 | 0.061 / 0.33 |
| Join | 0.003 / 0.002 | none | 0.041 / 0.055 | 0.03 / 0.037 | 0.91 / 1.3 |
| First command | none | none | 0.016 / 0.016 | 0.017 / 0.016 | 0.12 / 0.22 |
| Teacher action | 0.003 / 0.003 | 0.063 / 0.056 | 0.024 / 0.015 | 0.026 / 0.018 | 0.38 / 1.1 |
| Roster | 0.004 / 0.004 | 0.036 / 0.033 | 0.005 / 0.01 | 0.005 / 0.007 | 0.97 / 1.5 |
| List | 0.002 / 0.002 | 0.036 / 0.025 | 0.003 / 0.008 | 0.002 / 0.007 | 0.19 / 0.33 |
| Save | 0.007 / 0.015 | 0.04 / 0.036 | 0.01 / 0.025 | 0.005 / 0.024 | 0.1 / 0.4 |
| Export | 0.005 / 0.009 | 0.044 / 0.044 | 0.006 / 0.02 | 0.005 / 0.013 | 0.072 / 0.25 |
| Import | 0.025 / 1.2 | 0.057 / 1.2 | 0.026 / 2.3 | 0.022 / 2.4 | 0.064 / 3.5 |
| Fork | 0.023 / 0.52 | 0.067 / 0.58 | 0.028 / 2.6 | 0.02 / 1.7 | 0.93 / 4.6 |
| Replay | none | 0.057 / 1.2 | 0.084 / 5.8 | 0.027 / 1.9 | 0.98 / 11 |
| CSV of one body | none | 0.062 / 1.9 | 0.062 / 5.9 | 0.036 / 2.2 | 0.28 / 9.7 |
| Backup | none | 0.092 / 0.35 | none | none | none |

- "none" means that the interface lacks the feature. The same native replay took 1.2 to 4.3 s as the
  load changed, so differences of 2x between columns mean little.
- HTTP's join only issues the token. The CLI's times include starting its process.
- The browser's join, roster, list, replay and fork include loading a page, and all but the list start
  WebGL in software. It creates a template at its default size, and has one teacher action: Pause.
- A fork replays from the nearest kept checkpoint, so its time depends on where that lies.

### The browser's CSV took two replays

A click on a body starts a pass over the experiment for its plot. A CSV requested meanwhile looked in
the cache before that pass had ended, and started a second one: 17.4 s where a replay took 9.2 s.
Each body clicked earlier could cost a further pass. Requests now wait for each other before they read
the cache, and a plot's pass measures all selected bodies: 9.7 s, where a replay took 11.4 s.
The renderer also no longer compares a body table with itself on every frame; I did not measure that
alone.

### Replay in WebAssembly

SIMD was in use. The contact solver, its preparation and the narrow phase take 68% of a step, and they
are bound by multiplications of 32 by 32 to 64 bits. V8 compiles each `extmul` to two unpacks and a
`pmuldq` for two lanes; AVX-512 does eight lanes with no unpack. Versions alternated tick by tick in
one process, and all hashes matched:

| Version | Median ms per step, two runs |
|---|---|
| Even and odd lanes, as on x86: two more shuffles per product | 4.77, 5.61 |
| Lower and upper lanes (kept) | 4.59, 5.27 |

LLVM still turns about a tenth of the products into the slower `i64x2.mul`. Inline assembly, even an
empty barrier on the operands, crashes clang 19 for `v128`. So a replay stays near twice the native
time, and it is sequential. Only checkpoints inside the experiment would let workers share it.

`experiments.js` ran end to end for the first time, on the version before these changes. Its figures
are in [sdk-typescript.md](../docs/sdk-typescript.md#cost). Importing its 10-minute pile took 137 s,
where the SDKs wait for 300 s.

## A controller's cost

`perf trace` showed an `mmap`, an `mremap` and a `munmap` for each frame in Python: `asyncio.Protocol`
receives into a new 256 KiB object. With `BufferedProtocol`, versions that ran at the same time took
8.6 against 9.8%, and 7.6 against 8.5% of a core.

Node.js has no such single cost. The range decoder is about a third, and other threads (the optimizing
compiler and the garbage collector) a tenth. Part of that is warm-up: a run of 60 s took 9.2%, while two
of 12 s within it took 10.9 and 10.2%. I left the benchmark at 15 s.

Three final runs of `run.js` gave 8.1, 9.1 and 8.4% for Python, and 11.5, 10.3 and 12.4% for TypeScript,
which misses the target of 10% on this machine. It was never measured on an idle one.

## The main job

`hot_arena --tls --peer-tls --router-cores 6`. The age of a tick in ms, in one run:

| Stage | p50 | p99 | Added at p50 |
|---|---|---|---|
| Proposed | 0.2 | 1.7 | 0.2 |
| Committed | 1.7 | 6.1 | 1.5, of which the sync is 0.9 |
| Received by a simulator | 2.7 | 7.7 | 1.0: applying 150 commands, and one hop |
| Published | 4.5 | 10.2 | 1.8: step, hash and encoding |
| Verified | 5.0 | 10.7 | 0.5 |
| Written to a student | 5.4 | 12.0 | 0.4 |

The largest distance from the floor in the steady state is the tail of the log sync: 5.8 ms at p99 on
this shared disk. The next is the step. No stage has a queue or timer left to remove. Feeding the
simulators before acknowledging could save part of 1 ms; I did not build it.

### Students who join in a TLS surge (not fixed)

The runs had a far larger gap. The warm-up connects 20,300 TLS clients in 4 s, and on this machine the
routers then used 5.8 to 5.9 of their 6 cores. Handshake threads at niceness 10 get what the loops
leave, the backlog stays full, and a student whose connection is dropped from it retries with everyone
else. Some had no view for up to 11 s, although their commands were acknowledged within 35 ms. On the
quiet machine the routers have CPU to spare and it does not happen. Each cell lists its runs:

| Niceness | `hot_arena`: student p99, ms | Their maximum, s | `viral_arena`: p99 of the running students, ms |
|---|---|---|---|
| 10 (kept) | 28, 6,144, 418, 2,589 | 3.2, 10.5, 6.4, 11.0 | 29.7, 31.9 |
| 3 | 25, 664, 3,367 | 0.04, 5.3, 6.0 | 30.8, 31.9, 33.3 |
| 0 | 25, 25, 24 | 0.04, 1.2, 0.04 | 34.0 |

After one run I believed that 3 gave both. It does not. 0 admits the students, but in its one run the
class that was already running paid 2 to 4 ms and missed the 33 ms target for a surge. I kept 10:
running classes come first, and one run on a loaded machine is too little to change that. The real fix is
to tell students apart before the handshake, by a second port or host name
([reconnect-surges](reconnect-surges.md#not-built)).

## Features of 0.4.0 by interface

`node bench/clients/lesson_features.js`, the median of three runs on two cores of a machine at a load average above 300, in ms, as small / large.
Small is one round of football with 4 players, programs of 5 lines and 5 arenas. Large is 50 rounds of `team_event` with 300 players, 300 programs
of 21 kB and 186 arenas.

| Feature | HTTP | Command line | TypeScript | Python |
|---|---|---|---|---|
| Results | 40 / 111 | 113 / 174 | 41 / 285 | 39 / 169 |
| Results as CSV | 39 / 124 | 108 / 187 | 39 / 96 | 37 / 104 |
| Replay of the rounds | none | 66 / 289 | 14 / 208 | 10 / 82 |
| Store a program | 4 / 10 | none | 6 / 8 | none |
| List programs | 4 / 5 | none | 4 / 14 | 2 / 3 |
| Read a program | 3 / 4 | none | 3 / 7 | 2 / 2 |
| List arenas | 3 / 4 | 76 / 99 | 5 / 15 | 2 / 8 |
| Create a `Simulation` | none | none | 15 / 14 | 0 / 1 |
| 600 steps, driving in each | none | none | 114 / 131 | 9 / 17 |
| List keys | none | 507 / 562 | none | none |
| `log export` | none | 82 / 1,245 | none | none |

- The worst gap was the command line's fixed cost. With `SSL_CERT_FILE` set, every command, node and backup thread parsed that bundle, even for `http://`.
  Now the first TLS connection does: a command takes 25-26 ms of CPU time instead of 58-59 (three alternating runs). The table precedes this.
- `migrate` took 0.3-0.7 s to plan and 1.3-2.7 s to confirm, on the data of 0.1.0 and 0.2.0 in `tests/releases`. No large directory of those releases was timed, nor a key's change.
- Results wait 33 ms for the newest tick's verification, and `key list` for every node's next report. Both are needed for a current answer.
- TypeScript's steps include compilation. Over 20,000 steps it makes 25,000 to 27,000 per second.
- Python's `Simulation` was reported at 18,000 steps/s when it drives in every tick, against a target of 20,000. `bench/clients/simulation.py` now gives
  32,500 to 35,600, with no change to the SDK's simulation code. I did not separate the faster engine from the machine's load.

## 0.4.0 against the baseline

`hot_commands`, three alternating runs on 32 idle cores. docs/performance.md compares with 0.3.0.

| Commit | Student p99 | Spectator p99 | Server cores |
|---|---|---|---|
| 54b12a8 | 22.7-22.8 ms | 28-29 ms | 1.8-1.9 |
| 0b0106c2 | 21.6-22.0 ms | 89 ms | 1.3-1.4 |

Spectators are slower by design, since they get five ticks per write. One run of `bench/object_store.py classes --arenas 6000 --store-cores 3` on 0b0106c2 had a student p99
of 23.7 ms without a store, 22.5 ms during uploads, and 40.1 ms while the store was down. The host withheld 223 CPU seconds during those three, so the last is unexplained.
