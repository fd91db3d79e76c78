# The client core

## Problem

Three of the five promises end in the client: final outcomes, tick order and staleness. The same
logic is needed in browsers, in the benchmark and in simulation tests, and a second implementation
would be a second set of bugs.

## Wire format

Protobuf would have needed its runtime in the WebAssembly build, so the two WebSockets use a type
byte and varints. The first envelope of a frame had the tick and `closed_at`. The tick went once the
frame codec could read its own header without a view, which leaves 1 byte plus `closed_at` (4 or 5
bytes at a resolution of 100 µs). An idle arena costs 29 bytes per tick with WebSocket framing
(measured, `mixed_audience.json`).

My first `OpenEpoch` and `SubmitCommand` carried a watermark of resolved sequences, so that the
sequencer could trim its outcome table, and `EpochOpened` had a third answer, "scheduled". Both
became unnecessary when the sequencer chose a fixed table with a search in history, and to
acknowledge scheduled commands when they are saved (command-outcomes.md).

## Commands that were not saved

After a reopen, the client knows that some commands were not saved. Refusing them is simplest, but
a refused in-limit command counts as a miss, and every failover would produce some. They are resent
under new sequence numbers, in order, unless they are older than 2.5 s: a steering command that old
is harmful, and 2.5 s at 30 per second is 75 commands, inside the rate limit's burst of 90.

Measured: `failover.json` acknowledged all 671,115 commands. `chaos.json`, with a gateway killed and
2.1 s without quorum, acknowledged all 688,616. In `overlapping_faults.json` one arena had no quorum
for 11 s and 38,162 of its commands were refused by this rule, none of which was in the log.

The argument about the burst was incomplete. Simulation seed 2200 showed that delayed copies from
the old epoch can drain the bucket before the resend arrives; the sequencer now allows for a reopen.

## Detecting a frozen server

TCP says nothing about a stopped process, and heartbeats to 20,000 viewers would cost writes all the
time. The client probes only after 150 ms of silence while it expects input, so a healthy stream
costs one probe per 5 s, for the clock.

I first gave every client 250 ms to get an answer. That was wrong for spectators. In a run of
`overlapping_faults.json` on a starved machine (load average 57 on 32 cores), 1,370 viewers left
routers that had no fault, which adds handshakes to an overload. Spectators now wait 750 ms; they
are told that they are stale either way. I did not repeat that run under the same load, so the gain
is not measured. Timeouts also double after each one, and a timer that fires over 100 ms late is
extended once, because then the client itself did not run.

With a paused router (`chaos.json`, 250 ms for all), its 1,614 viewers were live elsewhere after
1.5 s, of which up to 1 s is the spectators' deliberate jitter.

A router that is cut off from the cluster still answers probes and looks like an arena without
quorum. The client therefore also changes router after 3 to 4 s without being live, unless the
router has said that this viewer's link is the cause.

## A clock that stops

The monotonic clock stops while a laptop sleeps. Afterwards, converted `closed_at` times lie in the
future, which exposes the sleep, except for frames that were buffered just before it: those look
fresh. So the driver also reports a wall clock that jumped ahead of the monotonic one. The wall
clock can only make a view stale until the next probe; it never makes one live.
