# Peer links

## Problem

All node protocols need ordered messages, a bound on the peer's clock, and a clear signal when state
held for a peer is gone. A write costs about 10 us whatever its size, so the number of writes matters
more than bytes. Checkpoints of megabytes share the path with ticks.

## Decisions

**One stream per pair, with two lanes.** A second TCP stream for bulk data would isolate it better,
but a link would then be half open at times, and every protocol would have to handle that. Instead a
bulk message enters the stream 64 KB at a time, and only after the previous write drained.
`TCP_NOTSENT_LOWAT` keeps the kernel from queueing megabytes in front of a live message; `SO_SNDBUF`
would do that too, but would also cap the bytes in flight on a slow path.

**A link opens on the first probe reply.** Both ends send hello, then a probe, then a reply, in that
order. So an open link always has a clock bound, and a stream that a peer abandoned while this node
was frozen cannot replace a working link: it never answers the probe.

**Silence is counted in checks, not measured in time.** With `now - last_input > 2 s`, a node that
resumes after SIGSTOP or a VM pause can run its timer before it reads its sockets, and closes every
link at once. The usual repair detects the stall and extends the deadlines. Counting 100 ms checks
without input needs no such case: a stall of any length is one check.
`StalledNodesDoNotCloseTheirLink` covers it. WebSocket timeouts count checks for the same reason.

The two-second timeout only releases state. Failover does not wait for it: elections have their own
timers, and a killed process is seen at once as a closed stream.

**Failures are reported from a posted task.** An overflow is discovered inside `send()`, usually while
the caller iterates over its own subscribers. The stream closes at once, and handlers hear of it
later.
