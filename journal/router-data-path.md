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
