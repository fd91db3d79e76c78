# The event loop

## Problem

Every hop of a command crosses an event loop, and a router holds tens of thousands of sockets. The
loop has to cost little per message, hold no buffer per idle socket, fire the tick timer on time, and
keep a reconnect surge from delaying live ticks. The cores must not see it, because they also run in
simulation.

## Design

Asio supplies the reactor, connect, name resolution, signals and posting between threads. Three
choices differ from ordinary Asio code:

- Sockets wait for readiness (`async_wait`) and then read into one buffer per loop. `async_read_some`
  needs a buffer per pending read, which is the whole 2 KB budget of a viewer.
- Writes are synchronous and non-blocking. The caller keeps what the kernel did not take, so the
  router needs no queue per viewer.
- The first input of an iteration posts one handler that runs the pollers. Asio runs it after the
  events that it has already collected, which gives batches without a second scheduling mechanism.

TLS uses OpenSSL through a BIO that reads from and appends to the loop's shared buffers, not
`asio::ssl::stream`, which keeps two 17 KB buffers and a BIO pair per stream.

## Measurements

A throwaway probe: one server core writes a 600-byte frame to 600 WebSockets at 60 Hz, and one client
core reads them. Loopback, a KVM guest with other builds running, 2 s windows. CPU is process CPU
time per message.

| Plain, 10,000 connections (4 runs); TLS, 3,000 (2 runs) | Plain | TLS |
|---|---|---|
| Server, per write | 10.9-11.5 us | 15.7-16.5 us |
| Server, per accept and upgrade | 39-53 us | 427-428 us |
| Server RSS per connection | 0.73 KB | 15.7-15.8 KB |

An earlier measurement on this machine type gave 10.5 us for a bare `send` loop, 17.5 us with TLS
(1.5 KB), and 400 us per TLS handshake. Writes are at the roofline.

Reads are not. Against a bare level-triggered epoll reader, alternating, four runs each:

| Reader | us per message |
|---|---|
| Asio, first version | 13.2, 12.5, 12.5, 13.4 |
| Asio, socket registered anew after connect | 11.7, 12.6, 10.0, 12.9 |
| Bare epoll | 10.0, 10.6, 9.1, 11.2 |

`strace` showed why. `async_wait` calls `epoll_ctl` every time, and after `async_connect` the socket
stays registered for `EPOLLOUT`, so each `epoll_ctl` produced a useless event. Releasing and
assigning the socket once after the connect removes that event and gains about 1.1 us. The remaining
1.6 us is the `epoll_ctl` and Asio's handler machinery.

A hand-written epoll loop would recover it. Not done: servers read little (9,000 commands/s would
save 1.5% of a gateway core), and only the load generator reads a message per write.

## Wrong guesses

- I expected timers to be late by a few microseconds. They are late by 140-215 us (p50) and 230-690 us
  (p99). A bare `timerfd` with `epoll_wait` gave 169 and 272 us, so this is the cost of waking an idle
  virtual CPU, not of the loop.
- I expected a reader that sleeps 1 ms between polls (`input_poll_interval`) to make the sender much
  cheaper, as in the earlier measurement (19 against 10 us with four reader cores). With one reader
  core it made no measurable difference (9.6-11.2 against 9.6-11.8 us): that reader is rarely asleep
  during a burst anyway.

## Surges

The first version accepted connections for 300 us per iteration. An accept takes about a quarter of
the cost of a new connection; the request and upgrade that follow arrive as ordinary input in the
next iteration, where nothing bounded them. The limit is now eight accepts per iteration. TLS
handshakes run from a queue for 300 us per iteration (in effect one), and accepts stop while that
queue is behind, so waiting clients stay in the kernel's backlog.

A stream in its handshake is invisible to the HTTP server's connection limit, so silent clients could
have used up all file descriptors for 10 s. At 512 handshakes a loop now stops accepting and applies a
2 s timeout. Evicting the oldest at once would be simpler, but in a real surge it would drop clients
that are merely slow. At first the shorter timeout also ended outgoing handshakes of the same loop,
which failed its test in 20 of 150 runs; it now applies to accepted streams only.

With TLS, killing a router that carried about 2,150 viewers (two routers on four cores, machine load
average 40-55) had them live again in 1.1, 1.3, 1.3, 1.3 and 3.4 s. I suspected that a fixed 300 us
starves handshakes when iterations are long, and tried half of the iteration's own time, up to 1.2 ms:
0.8, 1.1, 1.2 and 1.4 s. That is within the noise, so it was not kept.

`router_crash.json` with `--tls` displaced 19,384 viewers and took 25 s to recover, with no violation.
That run was starved of CPU (the generator's timers were 38 ms late at p99), so it shows only that
the system recovers; it needs repeating on an idle machine.

## Closing

`close()` on a socket with unread input sends a reset, and the peer loses what it has not read yet:
typically the error message that explains the close. So a closed stream is shut down for writing and
read until its end, for at most 5 s. This lives in the runtime once, instead of in HTTP, WebSocket
and peer links each.

## An epoll set after all

With 2,000 arenas, generators and gateways read 600,000 messages per second, and `epoll_ctl` alone
was 0.6 cores: with cold caches its tree lookup costs over 1 us. `async_read_some` avoids it only with
a buffer per socket, and still makes a second, empty read. Open sockets are now in a level-triggered
epoll set whose descriptor Asio waits on, so Asio keeps connects, accepts, timers and posting. An
iteration with one event makes one more system call than before, and one with 64 makes 62 fewer.

## One epoll set for everything

On `class_period` the servers' threads sleep 50,000 times per second. With the nested sets, a wake-up
for input made four system calls: Asio's `epoll_wait`, ours, an `epoll_ctl` to wait again, and Asio's
empty `epoll_wait` before the pollers. `Reactor` now has sockets, listeners, dials, a `timerfd` and an
`eventfd` in one set. The last two are edge-triggered and never read, and a post writes the `eventfd`
only if the loop sleeps. Asio keeps addresses, name lookups and, on a thread of its own, signals.

Cores on `class_period.json --tls`, measured with the runs of [tls-records](tls-records.md#result):

| | Gateways | Sequencers | Routers | Simulators | Student p99, ms |
|---|---|---|---|---|---|
| Nested sets | 1.49, 1.51, 1.54 | 1.24, 1.26, 1.29 | 6.12, 6.10, 6.33 | 2.59, 2.61, 2.64 | 29, 24, 24 |
| One set | 1.38, 1.45, 1.48 | 1.13, 1.21, 1.26 | 6.04, 6.24, 6.33 | 2.62, 2.51, 2.66 | 43, 23, 24 |

That is 4% for the roles that mostly wait, and nothing measurable for the others. The guest's CPUs
waited longest for their host in the first round, which probably explains its 29 and 43 ms.

I expected more. A wake-up costs mainly the context switch, which remains. Gateways and routers now
spend 75% of their samples in the kernel: 60% under `sendto`, 9% under `epoll_wait`, 2% under
`recvfrom` and 0.5% under `timerfd_settime`. The runtime's own write path has 3%, and `memmove` 0.3%,
so neither prefetching streams nor removing the copy before encryption was built.
