# Fan-out against other servers

The goal was three times uWebSockets' viewers per core. A router batches up to four ticks per write
and a peer by default does not, so that ratio alone says little. The question was what remains when
the peers batch too. The summary is in [the last section](#summary-on-a-loaded-machine).

## Method

- **Live frames.** The plan was to replay recorded frames, but a router takes frames only from
  replicas. So one cluster runs the hot arena with its 300 students during all runs. The receiver
  watches it on an idle router, stamps each frame, and publishes it to the peer. The measured router
  gets the frame from the replicas at about the same time. Runs see different ticks of one arena
  (means of 551 to 680 bytes), and every server has the same background load.
- **The stamp could favour the router**, because a late stamp shortens only its latency. So the idle
  router has no students to write first, and the receiver also reports the p99 from the tick's close.
  That was 8 to 11 ms more for the router and 8 to 9 ms more for the peers (medians of each series).
- **One receiver** on four cores, polling every 200 us. It checks that ticks are consecutive (no run
  had a gap), counts a missing frame as infinitely late, and counts writes as TCP segments. The
  window is 3 s, after 2 s of warm-up; each run has a new server process.
- **Batching for peers.** The viewers form four groups, and each tick one group is published its last
  four frames, as four messages. The publisher's CPU is not charged to the peer. The router's CPU
  includes verification, 0.04 to 0.05 cores with three viewers, which explains part of its lower
  figure at one write per tick.
- **uWebSockets** 66dcff3 with uSockets 86097c4, `-O3`, link-time optimization and the system's
  OpenSSL; its makefile prefers BoringSSL, which was not tried. The server has the protocol of
  `ws_server.js`, one topic per group, no compression and 1 MiB of backpressure. It calls `publish`
  from the message handler, so the library corks each subscriber's messages into one write.
- **NATS** has a WebSocket listener without compression and otherwise its defaults. Debian's version
  is old. **`ws`** corks the socket around the sends.
- TLS 1.3, AES-128-GCM and one P-256 certificate for all. The router is commit 2d6c851 with one loop.

The column for one tick per write omits runs with over 1.25 frames per write or missing frames. The
column for four uses batched peers up to 4.6 frames per write and routers from 3.4 to 4.6, scaled to
four in proportion. NATS with TLS is not scaled, because it sends two segments per flush.

## Findings

- The gain per core is batching. The remaining 10 to 20% over uWebSockets is less than the spread
  between runs, and at one write per tick the router is no cheaper.
- Wrong guess: that uWebSockets stops at one write per tick. Once behind, it reads several
  publications at once and merges them. It then had a p99 of 86 ms at 2.2 frames per write, where the
  router had 81 ms at 4.5. The likely reason: a frame waits for the end of one sweep over the sockets
  and then for its turn in the next, while a router's write includes the newest tick.
- Fixed batching has no reserve. It starts at 50 ms of delay, and a backlog makes no write cheaper
  until it is four ticks long. Batched uWebSockets went from about 70 ms to about 200 ms within one
  step of the audience. Five ticks per write did little better.
- The goals of 5,000 viewers per core, and 3,333 with TLS, at a p99 of 100 ms were at the edge: the
  router met them in some runs only.

## What went wrong

The machine was building and running other benchmarks throughout, and some runs shared the server's
core: they show as a high p99 at well under one core. A search that stepped each audience up or down
did not settle, so the last series repeated fixed audiences. Twelve `ws` runs failed to start on a
broken `package.json` and are omitted, as are 11 trial runs made while the tool was written. The
comparison should be repeated on a quiet machine.

Two router runs are misses. One had half of its core. In the other, at 400 TLS viewers, the missing
share equals 61 whole viewers. A stall during subscription probably made the router refuse them as
overloaded, and the receiver does not retry; it does not record refusals, so this is unconfirmed.

## Every run

Each entry is p99 in ms / server cores / frames per TCP segment, in order of time.

| Server | Ticks per publication | Viewers | Runs |
|---|---|---|---|
| Router | own | 3 | 1/0.05/1.0, 3/0.04/1.0, 4/0.04/1.0, 7/0.05/1.0 |
| Router | own | 500 | 17/0.52/1.0, 11/0.42/1.0, 11/0.45/1.0, 23/0.61/1.0, 19/0.40/1.0, 14/0.49/1.0 |
| Router | own | 4,000 | 63/0.99/3.5 |
| Router | own | 4,500 | 73/0.98/3.5, 141/0.80/5.1, 86/0.96/4.3, 135/0.83/5.9, 95/0.93/4.3, miss/0.48/14.6 |
| Router | own | 5,000 | 111/0.95/5.4, 109/0.95/5.3, 81/0.97/4.5 |
| uWebSockets | 1 | 500 | 16/0.37/1.0, 11/0.37/1.0, 10/0.41/1.0, 18/0.36/1.0, 28/0.37/1.0, 13/0.49/1.0 |
| uWebSockets | 1 | 1,750 | 46/0.98/1.4 |
| uWebSockets | 1 | 2,000 | 66/0.93/1.8 |
| uWebSockets | 1 | 2,500 | 128/0.78/2.8, 87/0.96/2.1, 86/0.98/2.2, 83/0.96/2.3, 107/0.94/2.7, 162/0.83/2.6 |
| uWebSockets | 1 | 3,000 | 104/0.95/3.1 |
| uWebSockets | 4 | 3,000 | 174/0.78/4.1 |
| uWebSockets | 4 | 3,500 | 146/0.82/4.0, 84/0.81/4.0, 147/0.91/3.9, 180/0.91/4.1, 170/0.81/4.1 |
| uWebSockets | 4 | 4,000 | 170/0.91/4.0, 205/0.94/4.8, 196/0.95/4.6 |
| uWebSockets | 5 | 3,500 | 100/0.80/5.0 |
| uWebSockets | 5 | 4,000 | 222/0.89/5.0, 240/0.77/5.4, 237/0.94/5.3 |
| uWebSockets | 5 | 4,500 | 210/0.77/4.9, 244/0.95/5.2 |
| NATS | 1 | 500 | 52/0.78/1.2, 31/0.80/1.0, 30/0.73/1.0, 42/0.83/1.1, 73/0.50/1.8, 61/0.85/1.1 |
| NATS | 1 | 1,000 | 83/0.97/2.0, 253/0.88/3.4, 72/0.98/1.9, 169/0.91/4.1, 111/0.94/3.4, 94/0.95/2.7 |
| NATS | 1 | 1,250 | 172/0.93/3.3, 97/0.96/2.2 |
| NATS | 1 | 1,500 | 183/0.96/3.8 |
| NATS | 4 | 1,000 | 122/0.82/4.0, 114/0.76/3.9, 96/0.75/3.9, 101/0.78/3.9 |
| NATS | 4 | 1,250 | 109/0.83/3.9, 201/0.91/4.2 |
| NATS | 4 | 1,500 | 247/0.93/5.2, 226/0.91/4.2 |
| NATS | 4 | 1,750 | 226/0.97/4.5 |
| Node `ws` | 1 | 500 | 10/0.49/1.0, 31/0.59/1.0, 448/0.49/1.1, 22/0.60/1.0 |
| Node `ws` | 1 | 750 | 20/0.73/1.0, 27/0.92/1.0, 34/0.71/1.0, 69/0.95/1.0, 24/0.89/1.0 |
| Node `ws` | 1 | 1,000 | 353/0.98/1.1, 709/0.97/1.0 |
| Node `ws` | 4 | 1,750 | 66/0.56/4.0, 314/0.62/4.0, 70/0.73/4.0 |
| Node `ws` | 4 | 2,000 | 62/0.61/4.0, 318/0.94/3.9 |
| Node `ws` | 4 | 2,500 | 147/0.85/4.1, miss/0.94/4.6 |
| Router, TLS | own | 400 | 18/0.53/1.0, 10/0.46/1.0, 11/0.52/1.0, 13/0.54/1.0, 27/0.48/1.1, miss/0.56/1.2 |
| Router, TLS | own | 2,500 | 79/0.95/3.6 |
| Router, TLS | own | 3,000 | 155/0.77/5.9, 68/0.98/3.8, 123/0.93/4.8, 88/0.97/4.7, 96/0.94/5.2 |
| Router, TLS | own | 3,500 | 72/0.99/3.9, 134/0.94/7.4 |
| Router, TLS | own | 4,000 | 131/0.96/5.0 |
| uWebSockets, TLS | 1 | 400 | 29/0.53/1.0, 11/0.46/1.0, 17/0.57/1.0, 21/0.62/1.0, 39/0.47/1.0, 9/0.40/1.0 |
| uWebSockets, TLS | 1 | 1,250 | 81/0.80/1.9 |
| uWebSockets, TLS | 1 | 1,500 | 86/0.96/2.0, 101/0.90/2.4, 59/0.98/1.7, 70/0.97/2.1 |
| uWebSockets, TLS | 1 | 1,750 | 142/0.49/4.3, 66/0.99/2.0, 101/0.92/2.9 |
| uWebSockets, TLS | 1 | 2,000 | 111/0.96/2.8 |
| uWebSockets, TLS | 4 | 2,000 | 72/0.78/4.0, 67/0.73/4.0, 254/0.82/4.4, 70/0.64/4.0, 174/0.88/4.0 |
| uWebSockets, TLS | 4 | 2,500 | 297/0.79/5.4, 328/0.49/8.4, 164/0.91/4.0, 203/0.94/4.8 |
| uWebSockets, TLS | 5 | 2,500 | 85/0.76/5.0, 247/0.87/5.5 |
| uWebSockets, TLS | 5 | 3,000 | 272/0.94/5.6, 495/0.48/10.6, 398/0.49/10.0, 213/0.91/5.0 |
| NATS, TLS | 1 | 400 | 65/0.90/0.6, 34/0.88/0.5, 39/0.94/0.5, 48/0.94/0.5, 68/0.57/0.7, 60/0.94/0.6 |
| NATS, TLS | 1 | 500 | 83/0.87/0.9 |
| NATS, TLS | 1 | 600 | 133/0.92/1.3, 65/0.97/0.7, 140/0.49/1.6, 71/0.98/0.7, 87/0.94/0.7, 70/0.98/0.8, 106/0.95/1.2 |
| NATS, TLS | 1 | 750 | 124/0.89/1.1 |
| NATS, TLS | 4 | 600 | 78/0.57/2.0 |
| NATS, TLS | 4 | 750 | 217/0.67/2.0, 91/0.73/1.9, 184/0.53/2.0, 316/0.61/2.1 |
| NATS, TLS | 4 | 1,000 | 301/0.91/2.4, miss/0.47/5.0, 106/0.80/1.9, 120/0.87/1.9 |
| Node `ws`, TLS | 1 | 400 | 20/0.78/1.0, 15/0.83/1.0, 10/0.54/1.0, 54/0.80/1.0, 33/0.91/1.0 |
| Node `ws`, TLS | 1 | 500 | 98/0.91/1.1, 156/0.78/1.5, 16/0.84/1.0, 103/0.93/1.3, 98/0.50/1.6, 88/0.66/1.6 |
| Node `ws`, TLS | 1 | 600 | 187/0.93/2.2 |
| Node `ws`, TLS | 4 | 1,250 | 140/0.73/3.8, 319/0.91/4.1, 153/0.89/4.0, 81/0.75/4.0 |
| Node `ws`, TLS | 4 | 1,500 | 120/0.95/4.0 |
| Node `ws`, TLS | 4 | 1,750 | 251/0.97/4.6 |

## Summary on a loaded machine

A write costs a router about what it costs uWebSockets. The router's 3 to 4 times as many viewers per
core as uWebSockets at one write per tick come from batching: given the same batching, uWebSockets
needs only 10 to 20% more CPU, which is within the noise. Left to itself, uWebSockets also merges
writes when it falls behind, and at a p99 of 100 ms it carried half of the router's audience.

Viewers per core are the viewers divided by the server's CPU use. Cells are the median (range) of 3
to 8 runs. The p99 is at 500 viewers, or 400 with TLS. A miss is a run that delivered under 99%.

| Server | Viewers per core, one tick per write | Its p99, ms | Viewers per core, four ticks per write |
|---|---|---|---|
| Router | 1,050 (800 to 1,250) | 15 (11 to 23) | 4,550 (4,350 to 5,250) |
| uWebSockets | 1,350 (1,000 to 1,400) | 14 (10 to 28) | 4,100 (3,700 to 4,350) |
| NATS | 650 (600 to 700) | 47 (30 to 73) | 1,350 (1,250 to 1,600) |
| Node `ws` | 950 (850 to 1,050) | 26 (10 to 448) | 2,850 (2,200 to 3,300) |
| Router, TLS | 750 (750 to 850) | 15 (10 to miss) | 3,200 (2,950 to 3,650) |
| uWebSockets, TLS | 800 (650 to 1,000) | 19 (9 to 39) | 2,650 (2,200 to 3,150) |
| NATS, TLS | 450 (400 to 700) | 54 (34 to 68) | 1,150 (1,050 to 1,400) |
| Node `ws`, TLS | 500 (450 to 750) | 20 (10 to 54) | 1,600 (1,350 to 1,800) |

At the limit of one core, with "batched" for four ticks per write, staggered over four groups:

| Server | Most viewers at a p99 of 100 ms in any run | Viewers in three alternating runs | Their p99, ms |
|---|---|---|---|
| Router | 5,000 | 4,500 | 135, 95, miss |
| uWebSockets | 2,500 | 2,500 | 83, 107, 162 |
| uWebSockets, batched | 3,500 | 3,500 | 147, 180, 170 |
| NATS | 1,250 | 1,000 | 169, 111, 94 |
| NATS, batched | 1,000 | 1,000 | 114, 96, 101 |
| Node `ws` | 750 | 750 | 34, 69, 24 |
| Node `ws`, batched | 2,000 | 1,750 | 66, 314, 70 |
| Router, TLS | 3,500 | 3,000 | 123, 88, 96 |
| uWebSockets, TLS | 1,750 | 1,500 | 101, 59, 70 |
| uWebSockets, TLS, batched | 2,000 | 2,000 | 254, 70, 174 |
| NATS, TLS | 600 | 600 | 87, 70, 106 |
| NATS, TLS, batched | 750 | 750 | 91, 184, 316 |
| Node `ws`, TLS | 500 | 500 | 103, 98, 88 |
| Node `ws`, TLS, batched | 1,250 | 1,250 | 319, 153, 81 |

With five ticks per write, uWebSockets reached 2,500 TLS viewers, and gained nothing without TLS.

Each server had one core of a 32-core AMD EPYC virtual machine, over loopback, and the live frames of
`hot_arena.json`, about 600 bytes each. Latency runs from a frame's arrival at an idle router's viewer
until a measured viewer reads it. The machine's load average was 50 to 135, so every figure is
pessimistic and the p99 columns are noisy. The peers are uWebSockets 66dcff3 with OpenSSL, nats-server
2.9.10 and `ws` 8 on Node.js 20, without compression.

The comparison needs 8 cores, the Debian package `nats-server`, `npm ci` and a release build. A case is
`SERVER:VIEWERS[:TICKS_PER_WRITE][:tls]`, and the cases alternate three times. For uWebSockets,
`SERVER` is the path of your own program that behaves like `bench/peers/ws_server.js`.

    bench/peers/compare.py tickarena:500 nats:500 ws:500 tickarena:3000:tls ws:1250:4:tls
