# The router's data path

## Problem

`class_period --tls` makes 355,000 writes per second, and its routers took 7 cores: 20 us per write, where a bare `send` takes 5.
A profile of an eighth of that load, in shares of the routers' time:

| Part | Share | What it is |
|---|---|---|
| `send` | 44% | Half is the client's receive path, which loopback charges to the sender |
| Our code | 24% | No hot loop. Its top symbols are the first accesses to a viewer, connection, stream and key: seven dependent cache misses per write |
| Cipher | 9% | Most of it is OpenSSL's EVP layer, which looks up parameters by name |
| Sleeping and `epoll_wait` | 7% or more | It grows with the number of loops |
| `recv` | 4% | |

So only fewer writes reduce the first row, and the others are worth at most half of the total.

## Changes

| Change | Reason |
|---|---|
| The cipher's provider is called directly | Sealing 130 bytes takes 454 ns instead of 747. OpenSSL's GCM mode on our own AES-NI rounds took 291, but would put a hand-written key schedule into the product, for 1% |
| The viewers of the next 16 writes, and the streams of each `epoll` batch, are looked up and prefetched together | Their cache misses overlap |
| All loops share one batch of commands per leader, and set the main loop's timer without waking it | Each loop had its own batches, and each batch cost a timer, a wake-up of the main loop and a write |
| Acknowledgements reach a loop as plain structs, with the next frames or after 3 ms | They cost a wake-up of every loop, and a deep copy of the leader's message |
| Small audiences share 5,000 writes per second and router | They made 11% of the writes of `class_period` and a quarter of those of `school_day`. The earlier pacer slowed them only once students' ticks were late |

The last row has a price: on a router with over 300 such spectators, they see a tick up to 60 ms later, as large audiences do.

With one student per arena, a third of the time went to the frames instead: each arena-tick brings three copies to two routers.

| Change | Reason |
|---|---|
| Frames are read from the wire format, and feeds, ring entries and evicted frames are prefetched in stages | Protobuf copied each frame into an object; replacing a ring's oldest frame missed the cache twice on each thread |
| A frame and its message are one allocation, with an intrusive count | It took three allocations. A ring entry shrank from 24 to 16 bytes, and a frame by about 50 |
| Frames for a loop that has only standbys of their arena wait for its next wake-up, at most 10 ms | Half of all frames woke a loop that had nothing to write |

Not built: a standby's router could subscribe only when the standby is activated, which would halve the frames of small arenas on routers and
simulators. A failed router would then cause thousands of subscriptions and replays at the moment when students wait, and the leader's flow
control counts on every watching router's progress.

## Joins

While 125 arenas of 4,950 bodies started, the routers spent a tenth of their time encoding snapshots that they had just decoded. A replica's snapshot
that matches a verified view hash is now passed on as it is, if it is recent enough. The router still decodes it first.

## Results

One run each on 32 idle cores, with only the first table of changes. Other roles and the generator changed too, and no row above was timed alone:
on the shared development machine, equal runs differed by more than any of them gains.

| Workload | Router cores: 0.3.0 / now / target | Student p99, ms | Generator cores |
|---|---|---|---|
| `class_period --tls` | 7.0 / 5.8 / 4.5 | 22.3 | 6.7 |
| `hot_arena --tls` | 4.3 to 4.6 / 3.9 / 3 | 22.1 | 4.7 |
| `school_day` | now 8.1 | 143 | 8.1 |
| `full_arenas` | now 6.6 | 99 | 5.7 |

The last two still saturate the machine.

## What remains

`send` takes 39% of a router's time, and about half of that is the client's receive path. Half of the generator's time is in the kernel, and no function of
its own exceeds 3%, although it now polls a client once per read and prefetches each batch of clients.

Sleeping takes 13 to 24% of a lightly loaded router. A loop wakes for each command, although most are not needed for several milliseconds.
One `epoll` set per phase could leave them unread until shortly before their deadline. It was not built: reading once per tick, which bounds
the gain, saved 5% in a prototype, and clock probes would wait in the same sockets.
