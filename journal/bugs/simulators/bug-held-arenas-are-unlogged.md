# Arenas whose admission was taken back stayed awake

**Found by** independent tests of the limits and of the core.

**How it showed.** After a rolling restart of the sequencers, all such arenas ran, and an established class fell to 31-41 ticks/s. They did not hibernate
when their classes left. After a simulator's restart, `wait` failed because they lacked a replica.

**Cause.** The leader only held their ticks, in its memory. The log said that they were awake, so a new leader ran them. Hibernation counts ticks, and a rebuilt
replica reports only new ones.

**Fix.** The state "awake but waiting" is gone: the leader logs a hibernation, with the measured cost, and the arena keeps its position in the queue. Before that
it closes the ticks of its scheduled commands and takes no others, because a hibernation discards the sessions that tell those commands' outcomes.

**Rejected.** Waiting for a final checkpoint: the overload would last until its upload, and the next step of the shedding would take further arenas.

**Tests.** `Shedding.*`.

**Cost.** Such an arena's clients open new epochs, and its replicas are rebuilt from the last checkpoint when it resumes.
