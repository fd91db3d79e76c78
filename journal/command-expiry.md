# Command expiry

## Problem

A client whose packets are dropped closes its socket within a second, but its kernel keeps retransmitting. When the network
returned after 13 or 26 s, those bytes reached the router before the client's next epoch could fence them. The command was
applied once and acknowledged, as promised, and a 60-tick `drive` moved the rover 2.9 m, up to 27 s after the key press.
The client's send timeout of 2.5 s covered only commands that it knew to be unsaved.

## Options

Only the last was built.

| Option | Why not |
|---|---|
| Reset the socket instead of closing it | Browsers cannot, and a proxy can hold the bytes |
| The router ends a silent client's epoch | Guarantee 4 admits the backlog of a stall, and a delay in one direction need not look like silence |
| A deadline on the wall clock | Students' clocks are wrong by minutes |
| The view's tick plus 150 | Refuses every timely command of a client whose view is 2.5 s behind, as on a slow downlink |
| **An upper bound for the tick of the send deadline** | |

## The bound

At most 60 ticks close per second, so any pair (tick, a local time before that tick closed) bounds all later ticks. `EpochOpened`,
acknowledgements and frames each give such a pair. The client uses the one with the latest time, not the tightest one: clock drift would
accumulate in an old pair, and a suspension closes up to 120 ticks at once. A margin of 15 ticks covers the leader's eight uncommitted entries.

| Case | Effect |
|---|---|
| Paused world | Ticks continue, so nothing changes |
| Held or hibernated arena, stale view | The bound is too high, never too low |
| Resend | The new epoch gives a new pair; the deadline stays |
| New log generation | `EpochOpened` replaces the pair, and a view of another generation gives none |
| The monotonic clock stopped | Earlier pairs are too low. A command without a later pair opens the next epoch first. Sending it without expiry would restore the bug for a laptop that wakes without a network |
| Scheduled command | Its target tick is its expiry. Its acknowledgement names a future tick, so it gives no pair |

The leader checks after deduplication, so the late copy of a saved command is ignored instead of refused. It checks before the
rate limiter, so that an expired backlog costs no tokens, and again when the tick closes. The log is unchanged. A new message type, instead of a
new protocol version, leaves other clients unaffected. It is five bytes longer in an arena of up to nine hours.

## Held arenas

With ticks as the only clock, a drive was applied 4 s late if the simulators were stopped for as long as the network held it. The expiry tick alone cannot
tell such a command from a timely one, so the message also has the distance from its pair, `lifetime_ticks`. The leader knows when it closed that tick
(`TickTimeline`, which stores only gaps) and when it opened the epoch. The later of the two bounds the pair's time on the leader's monotonic clock.
Ending every epoch after a long hold would need no new field, but adds an open per student to an overloaded arena, and misses one that is merely slow.

A sleep of the client [counts toward the send deadline](bugs/clients/bug-command-sent-after-sleep.md).

## Checks

Random simulation faults reached the refusal in none of 100 seeds. The schedule `client_outage` reaches it in 34 of 40. The checker `expiry`
demands both directions: nothing is logged after its expiry tick, and nothing expires within 2.5 s. `tests/e2e/command_expiry.test.js` holds a
socket's bytes in a proxy, for Node.js and for a key in Chromium; both move the rover on 0.3.0.

The first version missed that the SDKs' join and the code panel's brake repeat a command only after certain refusals. They now include `tick_closed`.
