# Abandoned ticks

## Problem

A forced recovery on a survivor that is 70 ms behind abandons four committed ticks. Simulators and routers kept
them, because a replica survives a change of leader on purpose. In 0.1.0, 3 of 8 arenas were then suspended with a
wrong hash in the log, and another showed live frames that the log did not have.

The old tests missed it because their survivor was the leader, so nothing was abandoned.

## Options

These were compared by argument; only the last was built.

1. **Restart simulators and routers** as a step of the procedure. Forgetting one node gives wrong frames, and
   clients still hold abandoned ticks.
2. **The new leader replaces all replicas.** Replica ids come from the log, so the abandoned entries may have used
   the same new ids.
3. **Rebuild at every new term.** Correct, but every failover would cost a rebuild and a snapshot per viewer.
4. **Name the generation in every message.** Only committed ticks leave a leader, and the terms of one generation
   agree on those. So the term still orders leaders, and its high bits identify the history. Generation 0 costs no
   bytes in Protobuf. Stepping before the commit would need the whole term.

Three more things repeat besides tick numbers: replica ids, the version of a replica set (a router would ignore the
new, lower one), and participant ids (a sensor would read another student's rover). Two recoveries from different
survivors could also produce the same generation, so a new one is now at least the Unix time.

## Clients

Version 2 of the client protocol adds one message, `GenerationNotice`, so a frame is still encoded once for
viewers of both versions. The command socket has it too: otherwise an acknowledgement of one generation takes its
result from the frame with the same number in the other.

A client of version 1 rejects an older snapshot, so it waits until the new history has its tick number. It cannot
say which generation it holds, so in a recovered partition it always resumes with a snapshot. The TypeScript SDK of
0.1.0, on real processes with a survivor 0.5 s behind, held tick 123, got a snapshot of tick 123 with another hash,
and continued live. It can still report a wrong result for a command acknowledged near the abandoned ticks.

## The queue to a viewer loop

A viewer loop needed an event that restarts its stream, and that also gave the queue its overflow action: discard,
then repeat each arena's state and ring. A limit on the number of updates was rejected. The repetition for 500
arenas is 184,000 updates, which would overflow the queue again. The limit is an age.
