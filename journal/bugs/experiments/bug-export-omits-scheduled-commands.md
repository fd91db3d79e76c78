# An export omitted acknowledged scheduled commands

**Found by.** An independent review.

**How it showed.** With `target_tick` 100 ticks ahead, 3 of 3 exports ended before the command's tick. The manual said that an
export waits for all that was acknowledged before it.

**Cause.** A command is acknowledged once it is scheduled. `wait_for_verification()` waits only for the tick after the last
committed one.

**Fix.** docs/experiments.md states that an export does not wait for a scheduled tick. The behavior is unchanged.

**Test.** None for scheduled commands. `LiveExportTest` covers the committed ticks.

Cost: to include a scheduled command, export after its tick.
