# Outdated panels and slow reconnects

## Permissions

Frames do not carry the permissions, and `/controls` replays the arena from a checkpoint. The page read them
only when it got the focus, so another teacher's change stayed invisible.

| Option | Result |
|---|---|
| Add them to frames | A new codec version, which clients of 0.1.0 cannot decode |
| Poll `/controls` | One replay per teacher and interval |
| The roster, which is polled anyway, names the tick of the last teacher command | Chosen: one replay per change |

That tick is the leader's soft state. A new leader starts from its newest tick, which costs one more read.

Polls also ignored their failures, so the roster said "Live" throughout an outage. A result now expires 2 s
after the next one was due, which also covers a request that hangs.

## Firefox

Firefox delays each WebSocket to a host that has failed, longer after each failure (RFC 6455, section 7.2.3).
The client's fast retries raised that delay, and the tests ran only in Chromium. Slower retries would delay
every browser. Instead, after one failed open, the SDK probes the URL with `fetch`, which has no such delay,
and opens a WebSocket only after an answer below 500. A connection that was open and is lost reconnects
without a probe, so a failover costs no further round trip.

The test counts WebSockets during a short outage, and does not wait for a long one.

Time from the end of a 90 s outage of HAProxy to "Live", in Firefox ESR on a loaded machine:

| Client | Runs |
|---|---|
| Without the probe | 7.7 s (17 to 36 s were reported for 0.1.0) |
| With it | 0.27, 0.48 and 0.76 s |
