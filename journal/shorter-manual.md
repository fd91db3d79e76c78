# Shortening the manual

**Problem.** The features of 0.4.0 took the manual from 49,000 to 55,300 words (`cat README.md docs/*.md | wc -w`), and its limit is 49,000.

**Options.** Dropping pages would have lost promises that the independent check reads, and terser sentences would have cost the reader more than they
saved. A comparison of each page with the comments of its code showed that the six pages for contributors repeated about 4,000 words of tuning
constants and scheduling rules, which the code states beside their reasons, and which went out of date first.

**Decision.** A page keeps what a user can observe: promises, limits, formats and procedures. Tuning stays in the code, the fields of responses in
the OpenAPI description, and old releases in `docs/upgrading.md`. Commit 1a665cb1 has the long pages.

The following figures left the manual because they were not measured again for 0.4.0.

## Stored arenas

`bench/stored_arenas.py --work-directory /dev/shm` creates 100,000 arenas of 10 bodies on `tickarena up`
(12 partitions), waits for their archival and restarts the cluster. One run, on 8 cores of a 32-core
virtual machine with a load average near 100, and on tmpfs, so without disk latency:

| Measure | Empty cluster | 100,000 arenas |
|---|---|---|
| Creations per second, from 32 clients | | 1,614 |
| From the first creation until all are archived | | 200 s |
| Restart of the whole cluster until ready | 0.37 s | 0.64 s |
| CPU of an idle sequencer | 0.04 cores | 0.03 cores |
| Resident memory of a sequencer, after a restart | 31 MiB | 158 MiB |
| Snapshot of one partition | | 0.84 MB |
| A page of 100 arenas, p50; `arena list` of all | | 2.6 ms; 3.7 s |
| First request for an archived arena, p50 | | 11 ms |
| `arena pause` of an archived arena, until its result, p50 | | 94 ms |
| First backup; a backup without changes | | 100 s; 2.0 s |

## An idle cluster and a rolling restart

All were taken on a 32-core AMD EPYC virtual machine that was also building.

An idle `tickarena up --sequencers 25 --simulators 40 --routers 25 --gateways 10`, with its demo arena and 100
partitions, used 2.0 cores over 10 s. The controller's process used 0.042 of them, and the mean sequencer 0.037.

One run of `tickarena-bench run bench/workloads/rolling_restart.json` (201 arenas, 1.27 million commands, three
simulators) had no violation, refusal or resync:

| SIGTERM and restart of | Longest tick gap | For a student |
|---|---|---|
| Sequencer (twice) | 61 ms | 34 ms |
| Simulator | 56 ms | 37 ms |
| Router | 87 ms | 42 ms |
| Gateway | 47 ms | 41 ms |
| One node of each role at once | 83 ms | 53 ms |

## Mutual TLS

Its cost on `tickarena-bench run bench/workloads/hot_commands.json [--peer-tls]`, in three alternating
pairs of runs on a shared 32-core AMD EPYC machine, over loopback, at a load average of 10 to 15:

| | Plain | Mutual TLS |
|---|---|---|
| Cores, all nodes | 2.06, 2.03, 2.08 | 2.07, 2.04, 2.15 |
| Cores, sequencers | 0.34, 0.34, 0.35 | 0.36, 0.37, 0.38 |
| Commit p50 (ms) | 1.30, 1.38, 1.36 | 1.32, 1.43, 1.45 |
| Student latency p99 (ms) | 21.0, 21.2, 21.1 | 24.6, 20.9, 21.6 |

## The SDKs

All figures are from a 32-core AMD EPYC virtual machine that other work kept at a load average of 20
to 140, which inflates CPU time.

`node bench/clients/run.js` stirs a heap so that 4,970 bodies move, and runs a controller that reads
the range sensor and drives 20 times per second. Three runs:

| SDK | Share of one core |
|---|---|
| TypeScript, Node.js 20 | 10.3 to 12.4 %, above the target of 10 % |
| Python 3.11 | 8.1 to 9.1 % |

`node bench/clients/experiments.js` records 10 minutes of ten rovers in the playground and in that
heap. A replay re-runs every body, so its time follows the number that move. One run each:

| Step | Playground | Heap |
|---|---|---|
| File size | 560 kB | 1,082 kB |
| Download, either SDK | 0.1 s | 0.1 to 0.2 s |
| Import | 0.6 s | 137 s |
| `measure()` of every tick, Python | 0.7 s | 99 s |
| `measure()` of every tick, TypeScript | 1.0 s | 212 s |
| Browser: open | 3.6 s | 5.0 s |
| Browser: complete plot | 1.9 s | 282 s; it is drawn as it progresses |
| Browser: CSV of a plotted body | 0.3 s | 0.3 s |

## The web app

With 4,970 bodies in motion, in headless Chromium at 1280 x 720 on a machine without a GPU. The command
and the machine are those of the previous section. Frame rates on a GPU have not
been measured.

| Renderer | Script time per frame, median | Frames per second |
|---|---|---|
| WebGL, rasterized in software | 2.7 to 3.7 ms | 16 to 21 |
| 2D canvas, used where WebGL is disabled | 27 to 72 ms | 9 to 20 |

The view was live for every tick with WebGL, and for 96 % or more on the canvas.
