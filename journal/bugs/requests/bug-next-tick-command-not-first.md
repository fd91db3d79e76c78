# A command for the next tick did not come first in it

**Found by.** An independent test of the core.

**How it showed.** A command whose `target_tick` was the tick that closed next was logged behind earlier unscheduled commands,
in 30 of 30 attempts. With a later target it came first. Acknowledgements and hashes matched the log.

**Cause.** The leader dropped a target that equalled the closing tick, so the command was applied as an unscheduled one.

**Fix.** The entry marks such a command with `targets_closing_tick`. Applying first decides which commands are fenced and
reserves the marked ones' indexes, and then saves all in the order of their sequences. Stored entries have no mark and apply
as they did.

**Rejected.** Reordering the leader's queue: a session's lower sequence would follow its higher one and be fenced.

**Test.** `Sessions.CommandForTheNextTickPrecedesTheUnscheduledOnesOfThatTick`.

**Cost.** A new field in log entries, 2 bytes per such command, and a second pass over each tick's commands (not measured).
