# Supervising replicas

## Push and pull instead of a position per replica

The leader could track each replica's position and stream from there. A new leader would then need
a round trip per replica before its first tick. Instead it pushes each committed tick to all three
simulators, and a simulator fetches what it lacks. The leader's only state per simulator is whether
the current link has carried a complete assignment list.

## Slowing down

The rule is only "no tick while eight committed ticks are unverified". It clocks the arena at the
pace of its second-fastest replica without estimating a rate, and it also covers start-up, a tie
and the loss of all simulators. Counting from the closed tick instead of the committed one would
report a slow disk as an overloaded arena, so uncommitted entries have a limit of their own.

## One against one

A simulator hosts one replica of an arena, so with two machines the fresh replay must displace one
of the two that disagree, and the leader cannot know which is wrong. It displaces the oldest. If that
was the wrong one, the replay agrees with the survivor. If not, the replay reproduces the tie, the
survivor is now the oldest, and the next round displaces it. Counting the replay together with its
own predecessor would save the second round, but a machine with a permanent fault would then outvote
a healthy one. Such a fence is marked as a tie and does not count toward quarantine.

## Disconnected replicas stay in the set

If no other simulator is free, a disconnected replica is not removed. When its link returns it has
its state and fetches a short gap; removing it would turn each link flap into a rebuild of every
arena on that machine. A restart is recognized by the process incarnation in the replica's record.

## Suspension threshold

A simulator brackets the ticks of a suspect arena with notices, and an exit between them counts as
a crash by that arena. I first planned to suspend after three. But after the loss of all simulators
every arena is suspect and all three simulators try them in the same order, so one further outage
can produce three counts against an innocent arena. Suspension is permanent, so the threshold is six.

## Pacing rebuilds

On a quiet machine, `failover.json` showed tick gaps of 30, 69 and 50 ms around the simulator kill,
against a target of 40. When the simulator returned, all 201 replicas were assigned within 100 ms,
and each fetched its scene and history from the leaders' event loops. I suspected that burst, but
could not confirm it: on the busy machine that I had, the generator itself ran 70 to 260 ms late.
Replacements for arenas that still have two replicas are now 8 ms apart per sequencer. The cost is a
longer time with two replicas: about 6 s for 2,000 arenas on three sequencers (derived). The gain is
not measured here; simulator-loss-gap.md has the later measurement, which showed none.
