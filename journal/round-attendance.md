# Who plays a round

**Problem.** [Every rover was a player](bugs/physics/bug-absent-players-ranked.md). Only the sequencer's leader knows who is connected, and the world may depend on nothing but the log.

| Option | Result |
|---|---|
| Log every connection and disconnection | Adds commands to every arena, since the sequencer does not know which scenes are matches |
| Count those who have sent a command since the last round | Leaves out a student who waits for the start |
| Clear offline students before the round | Removes their objects, and an SDK that reconnects does not claim a rover again |
| Add the absences when the tick closes | The leader does not see an HTTP action that it has proposed but not yet applied |
| Add them to `start_round` when the leader accepts it | Chosen. A team link already changes `claim_rover` that way, and no rule of applying entries changes |

Ranges of ids bound the size by the number of connected participants, however many have left.

A student who is listed enters with a claim or a drive, if the phase has `can_join` or [the round has just begun](bugs/physics/bug-round-ends-before-reconnection.md). [An SDK that finds its player waiting claims by itself](bugs/physics/bug-reconnected-student-misses-round.md).
After a change of leader or the loss of a router, everyone is without a connection for a moment, so the leader then lists nobody for 3.5 s, and for 8 s after its restart or an outage of all routers.
Waiting for as long as it would also clear nobody [was wrong](bugs/physics/bug-dead-router-disables-absences.md).

**Teachers.** The world sees the role of each command, but engine 4 did not keep it, so the leader also lists the connected teachers. A teacher who never plays could not try her own match, so she plays while no student does.

A student who leaves during a round stays in it.
