# What the benchmark did not see, and a lossy link under real TCP

## Five blind spots

| Blind spot in 0.1.0 | Cause | Change |
|---|---|---|
| An 8 s outage was reported as a gap of 23.6 ms | A gap was defined per connection, to keep it apart from `recovery_s`. A viewer that gave up on its router discarded exactly the longest gaps | Gaps span reconnects. A test kills all routers for 1.5 s |
| A refusal after an acknowledgement | The generator uses the product's client core, which drops an outcome for a sequence number that it has resolved. The checker saw only what the core let through | The core reports repeated outcomes, and the checker compares them with the first |
| `diverge` passed without a fence | The checks looked for wrong frames only, so a fault that corrupted nothing passed too | Each `diverge` needs a fence on its simulator |
| Refusing every command passed | A refusal is a legal outcome; it only turned a percentile into `null` | In-limit refusals outside fault periods fail the run |
| False `unresolved_command` | The drain counted from the scheduled end, which a late generator had passed before it sent its last commands | The drain starts from a task that is queued behind those commands |

The recovery period cannot excuse refusals without a bound: a refusal counts as an outage, so an
unbroken series of them would extend the recovery to the end of the run. It is capped at 3 s after the
fault's end.

## The link

The test kernel has no netem, and netem could not give each of hundreds of clients its own outages
anyway. So a thread delays and drops IP packets from a TUN device.

| Design | Verdict |
|---|---|
| Two namespaces joined by two devices | A process is in one namespace, so a generator could not mix groups with and without a link, and the nodes' addresses in 127.0.0.0/8 would have to change. Not built |
| One device, with routing rules ahead of the local table | Chosen. `iif lo` matches only packets from sockets, so a packet that the thread writes back is delivered locally. No address translation is needed |

On `school_wifi --tls`, with the client edge of 0.1.0, the student p99 was 52 / 106 / 133 ms at 0 / 1 / 2%
loss and 167 ms under bursts (one run beside builds). A separate prototype with two namespaces had given
54 / 109 / 135 ms, so the two emulators agree. The generators and their link threads took 2.2 cores for
368 clients, since each thread polls every 50 us.
