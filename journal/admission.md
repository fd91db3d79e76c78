# Admission under overload

## Problem

At 2 and 4 times the capacity on shared cores, 0.1.0 admitted every class, and running ones had a p99 of 443
and 1,417 ms. Each process compared its own CPU time with all cores of the host, so none reached its threshold.
`status` said "ready".

## What the product has

- Control groups. A CPU quota lowers a node's cores, and memory is admitted up to 85% of the limit. Anonymous
  pages count, not `memory.current`, which the WAL's page cache drives to any limit. Nodes that share one
  quota each count all of it.
- Each node reports the share of its recent ticks that are over 16 ms old, and of WAL syncs over 8 ms. Both come
  from the existing histograms, four times a second, so the tick path has no new work. A router reports the
  verification, not its viewer loops' writes.
- `status` prints these as warnings. They are not problems, because a rolling restart waits for an empty list of
  problems, and an overloaded cluster must remain restartable.

Checked with `tickarena up`, mock control group files, and 20 ms added to each `fdatasync`: `status` named the
three disks within 3 s, and a creation was refused at 90% of the memory limit and accepted again at 10%.

## A queue, and shedding

Each sequencer queues wakes, and uses its share of the headroom that simulators report to it directly. A wake reserves the mean cost of the arena's last run, which its hibernation logs, or
1 us per body that starts awake. The queue takes back an underestimate once it is measured, by holding the newest arenas' ticks, which changes no log rule. A new leader forgets those holds.
The signal is the median tick age above its recent minimum, which leaves out the constant delays that misled the prototype below.

`class_surge` at an eighth of its size, on 4 cores of a shared machine without TLS, one run each, the first under more outside load: the running classes' p99
fell from 834 to 47 ms, and their slowest rose from 37 to 60 ticks/s. The parts were not measured separately.
Those runs had no reservations.

Clients of 0.3.0 reject an unknown stream state, so routers send `overloaded` for a waiting arena. The client core reports `waiting` for an overloaded
arena without a tick, or without one for 3 s. The API has the leader's exact state.

## On 32 idle cores

One run each, with TLS unless stated. `class_surge` kept the running classes at a p99 of 21 ms and 60 ticks/s, with no refused command; 0.3.0 had 2,736 ms.
The piles took 15.7 to 17.3 of the 18 threads that can step them, so at least 87% of any load that could hold that p99. Before the limit rose from 75 to 85% of the
threads, the simulators used 14.7 instead of 17.0 cores, at 20 ms. Their cost grows after the admission, which explains the excess over the limit.

**A workload that fits was held.** The first version counted a cluster as established once one replica was 8 s old. `solo_practice` starts 5,000 arenas over 12.5 s,
and had 346,000 commands refused. I did not log which limit held them. Now most replicas must have been that old, and shed arenas resume at 2% per 0.4 s instead
of one at a time. With both changes nothing waited, at a p99 of 83 ms. A sequencer now logs each resource while arenas wait.

On a small cluster, all sequencers saw room for one arena at once, admitted one each, and shed them again. Room beyond a sequencer's share is now taken with a probability.
Its gain was not measured alone.

## The prototype

The commit "Try admission by tick lateness and shared cores" has it, with `bench/admission_sweep.py`. The next
commit removes it.

- Processes with the same boot id and affinity mask form a CPU set, whose utilization is the sum of theirs.
- It refuses when over 2% of a role's ticks are late, or its CPU sets are over 80% utilized.
- It always admits below 16 arenas or 30% utilization, where refusing helps nobody.
- A start counts as 0.05 cores, decaying over about 2 s, until the reports show it.

On 4 CPUs of a machine that was also compiling, 30 classes used 2.1 cores, 46% of their ticks were late, and
admission closed. Their p99 was 202 ms, so that is the specified behavior, but any test with more than 16
arenas would then depend on the machine's other load. Lateness alone also cannot tell overload from a constant
delay: with the slow disks above, a cluster at 30% would refuse classes although that gains nothing.

It has not run on a quiet machine, so its thresholds are guesses. To calibrate them on 32 CPUs, find the capacity
with `admission_sweep.py 40 55 70 85` on the parent commit's binaries, and compare it with what the prototype admits
of `20:200:10` (gradual) and `20:200:1` (at once). It also needs tests, and a baseline per node for constant delays.
