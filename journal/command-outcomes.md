# Command outcomes in the sequencer

## Problem

Every command must end as acknowledged or refused, both final, and a client that lost its
connection must learn which of its commands were saved. The replicated state that supports this
must stay small for 60,000 students and 100,000 stored arenas.

## Where the epoch is checked

A client can reconnect through another gateway while its old commands still sit in the leader's
queue for the next tick.

- **On the leader only**: drop the session's queued commands when the open arrives. The log stays
  smaller, but the leader must then compare the epoch with opens that are still in flight, and
  every path that discards a session (eviction, hibernation) needs the same care.
- **In the state machine** (chosen): each command carries its epoch into the log, for 2 bytes, and
  is ignored on apply unless that epoch is current. The guarantee then follows from log order alone.
  If the leader sees one of its commands ignored, it closes the sender's connection, which covers
  eviction and hibernation without further code.

The leader never refuses with `no_quorum`. It could, for commands that are still queued when it
steps down, but closing the connection lets the client resend them to the next leader, and a
failover then costs latency instead of commands.

## Size of the outcome table

A client may have 512 unresolved commands. Keeping 512 outcomes of 20 bytes for 60,000 sessions is
614 MB on each of three members (derived). The table keeps 32, about one second of commands, and
the rest is searched in history. More than 32 commands are both saved and unresolved only if
acknowledgements are lost for a second while commands still arrive.

My first idea was to mark a session as complete if it was created by an open with nothing
unresolved. That is wrong: hibernation discards the session, a frozen gateway then delivers the
session's very first open, and the recreated session claims that nothing was ever saved. Instead the
participant keeps the highest tick of any discarded session, and every later session of that
participant starts as "may have older commands up to that tick".

Scheduled commands break the assumption that ticks increase with sequence numbers. The backward
search therefore continues 120 ticks past the first command that is older than those asked for.

## Acknowledging scheduled commands

Waiting for the target tick would leave a saved command unresolved for 2 s and add a third answer to
an open ("saved, index unknown"). Putting scheduled commands first in their tick makes the index
known when they are saved, so they are acknowledged like any other.

## Rate limit

A bucket that refills at 30 per second does not admit Poisson arrivals at 30 per second: its level
is a random walk without drift and reaches zero eventually, whatever the capacity. With refill rate
r times the arrival rate and capacity b, the refusal probability is about exp(-t b), where
exp(t) - 1 = r t. For b = 90 (derived):

| Refill | Probability per command |
|---|---|
| 33/s | 4e-8, which is one refusal a minute at 540,000 commands/s |
| 36/s (chosen) | 1e-14 |

The test sends a million Poisson arrivals, bunched into half seconds, without a refusal.

A capacity of 602 would also absorb the resend after a long outage, but would let a client at 100
commands/s run for 9 s before its first refusal. So the larger capacity applies only at the moment a
session reopens. My first version credited the time since the identity's last command. Simulation
seed 2200 broke it: when a partition healed, the delayed commands of the old epoch arrived first,
emptied the bucket and reset that time, and the resend was refused. The limiter now keeps a second,
larger bucket at all times, and a reopen raises the small one to its level. Reopening in a loop does
not raise the sustained rate, which a test checks.
