# The commit on hosts that stall

## Problem

At [full size](time-at-full-size.md) a tick's age at its commit had a p99 of 41 ms, against 6 ms for a sync, and 33 s without a fault had 10 elections. So some mechanism
seemed to turn a stall of X ms into more than X, or to wait although a majority was healthy.

`tickarena-stalls` (`tests/stalls`) runs production nodes and clients in virtual time, with round trips of 3 ms and syncs of 0.8 ms. It stalls a node's process, network or disk.
Its figures are times from a command's submission to its view, in ms. Virtual time has no CPU time, so it cannot show a stall that load causes.

## Single stalls

The slowest command around one stall, as a mean over 10 to 16 seeds. Without a stall it takes 30 ms. The ideal is X + 11 for a stalled commit, and about X + 17 for a stalled leader.

| Stalled | X | Before | After | Verdict |
|---|---|---|---|---|
| A minority of followers, or the leader's disk | 100, 400 | 30, 31 | | Masked: a commit does not need the leader's own sync |
| All followers | 30, 100, 250 | 42, 111, 262 | | The ideal. Windows and waiting syncs add nothing |
| All simulators | 30, 100, 250 | 45, 115, 265 | | Within 4 ms of the ideal |
| The leader's network | 50 | 73 | 73 | The commands arrive just after the stall, and wait for a deadline |
| The leader's process | 50, 70 | 70, 97 | 67, 92 | **An amplifier** |
| The leader's process | 150 | 128, and 46 after 3 s | 124 | An election masks it. **The leadership's return** cost a second change |

- **A late tick missed its commands.** A thread that stopped between its last read and its pollers closed the overdue tick without the commands in its sockets, and they waited for the next deadline.
  After SIGSTOP that is the rule, because `epoll_wait` returns `EINTR`. In 255be116, a tick that was over 2 ms late followed one more iteration, which gained the 4 to 5 ms of the table.
  But that iteration also applies the followers' backlog, which costs nothing in virtual time. At half size on 56 hosts, with main loops at 0.62 to 0.70 cores, proposals were then late by 6 ms at p90 and 29 at p99, against 2 and 10
  in an earlier run on other hosts. That does not prove the cause, but the risk exceeded the gain. Now the reactor only repeats an interrupted wait. A stall inside a dispatch still costs up to one tick more.
- **The two holds stay.** Without the limits of eight uncommitted entries and eight unverified ticks, the mean over the 500 ms around a stall was equal up to X = 100, and lower by
  0.5 to 2 ms at 150 and by 5 ms at 250. I had expected a burst of commits to trip the second limit, since hash reports are deferred by up to four ticks. That costs under 1 ms.
- **The relay's wait stays.** Commit ce116771 subtracts the flush's mean lateness from a command's [batching delay](command-batching.md). With wake-ups up to 6 ms late, the wait for the tick fell by 0.15 to 0.4 ms in
  the mean and by 1.5 to 1.8 ms at p99, for 32% more messages from a host that already lacks CPU time. No batching at all gained no more. The hand-off to the loop that owns the
  links costs more (p50 4 ms and p99 25 ms on the worst edge host of a run at half size), but only a link per viewer loop would remove it. That was not built.

A tick's age understates a leader's stalls: 100 ms give one late sample, because the other five deadlines are skipped, while six ticks' commands wait.

## Elections

`tickarena-stalls random` has ten sequencers and five members per partition. One sequencer stalls 10 times per second, two 4 times and the others once in 2 s, for 10 to 500 ms (Pareto, shape 1.5).
The aim was fewer elections, by timeouts that follow the jitter. **That was the wrong aim: fewer elections made the students slower.** An election costs the slowest
command 124 ms however long the stall is, and moves the leader off a host that will stall again. The needless changes were the returns to that host.

| Timeout for a leader that sends ticks | Return after 3 s | p99 | p99.9 | Over 100 ms | Leader changes |
|---|---|---|---|---|---|
| *Six runs of 40 s, before the controller marked noisy nodes* | | | | | |
| 80 to 175 ms by its silences, and more after a wrong timeout (as before) | Yes | 56 | 229 | 0.46% | 72 |
| 600 ms | Yes | 77 | 404 | 0.78% | 12 |
| 80 ms | Yes | 44 | 119 | 0.18% | 150 |
| As before | No | 41 | 189 | 0.27% | 33 |
| 175 ms | No | 45 | 166 | 0.28% | 31 |
| 80 ms | No | 37 | 99 | 0.10% | 64 |
| 55 ms | No | 33 | 86 | 0.05% | 93 |
| *Three runs of 60 s after a warm-up of 60 s, with those marks (9573f076)* | | | | | |
| As before | Yes | 46 | 268 | 0.49% | 53 |
| **As before (chosen)** | **No** | **32** | **178** | **0.25%** | **35** |
| 600 ms | No | 44 | 308 | 0.49% | 6 |
| 175 ms | No | 34 | 175 | 0.27% | 33 |
| 80 ms | No | 32 | 106 | 0.12% | 69 |

Leadership no longer returns to a member whose timeout proved wrong, until it has had no silence of 80 ms for 20 s. The first group tried a wider rule, which any such silence started.
A leader that has itself stalled hands over as before, so a machine on which all nodes stall keeps its balance. So does a member that was down for over 700 ms.

The timeouts are unchanged. A fixed 80 ms gains only beyond the p99, for twice the changes. It would also elect on saturated machines, and hurt distant clients: with a round trip of 30 ms
to the router, an election pays only for a stall of over about 165 ms. The chosen row has 117 changes per minute in 100 partitions, against an aim of one; no row comes near it in this noise.

## The cost of a leader change

A change ends every epoch, so a command waits for two round trips to its client and for the commit of the next opening.

| The slowest command, with 3 / 33 ms to the router | No fault | Planned transfer | Killed leader | Frozen leader |
|---|---|---|---|---|
| Before | 30 / 60 | 45 / 130 | 54 / - | 128 / 221 |
| **A reopening does not wait for a tick (chosen)** | | 40 / 124 | 51-55 / 129 | 124 / 214 |
| The relay resumes the epoch (8a72b698) | | 32 / 64 | 44 / 71 | 112 / 140 |

A leader now proposes reopenings in entries of their own: one at a time, and at most three per tick. That needs no new format or rule, and also serves a client that changes its router.

In the prototype, the relay keeps the unresolved commands and sends them to the next leader under the same epoch and sequences. That leader has applied all that its predecessors saved,
so it needs no log entry. It is clearly faster, and it passed 120 seeds of the simulation. But it is not safe, by these arguments, none of which those seeds showed:

1. **A refusal is not in the log.** With [two paths](two-paths.md), the old leader's refusal can reach the client through one router while the other sends the command to the new leader. A frozen leader
   starts the second path, so this is the common state. Only the opening router could be told of refusals, and an epoch with a refusal could not be resumed.
2. **A command's [expiry](command-expiry.md) counts the ticks that were held,** which only the old leader knows. The new one would extend a lifetime by the pause. It needs a lower bound of the base tick's time from
   the relay, and must end the epoch where that does not decide.
3. A leader of 0.4.0 would take the commands that follow the request for a protocol violation, and a link's limit of participants is not checked.

These changes reach invariants that no model covers yet. They gain little at p99: the 26 changes in 33 s at full size touched about 0.1% of the commands. So the prototype was removed.
It is the next step if distant students' latency during a failover matters.

## Five members or three

A commit waits if both followers of three stall, or three of the four of five. If each stalls for 10% of the time, that is 1% against 0.4%. No member count masks the leader.

| | Members | Student p50 | Student p99 | Commit p99 | Cost |
|---|---|---|---|---|---|
| Virtual time, as in the chosen row above | 3 | 20.6 | 40 | | |
| | 5 | 21.1 | 32 | | 7% more writes in the whole cluster |
| `noisy_hosts.json` for 60 s on four shared cores, at 7edd0355 | 3 | 24, 22, 22 | 108, 138, 86 | 44 to 46 | 0.85 to 0.87 sequencer cores |
| | 5 | 45, 24, 27 | 304, 140, 111 | 44 to 55 | 0.96 to 0.98 |

So five members cost 0.5 ms at the median and 13% of the sequencers' CPU time in that small workload. They shorten the tail only once the leaders are on quiet hosts: in the real runs, the proposals' own
p99 was 34 to 37 ms. The reason for five remains that they survive two failures.

The real runs could not show this entry's changes. Five alternating pairs, without and with 255be116 and 7edd0355, had p99s of 165, 262, 132, 176 and 138 ms against 118, 132, 304, 140 and 111, on a machine that was also compiling.
A report's `commit` stage rose from 50-73 to 76-91 ms at p99, as expected: it counts from the missed deadline, and the waiting commands are now in that tick.
