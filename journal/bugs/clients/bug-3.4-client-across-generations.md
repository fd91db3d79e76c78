# A client gave definite outcomes for commands of a replaced history

**Found by.** An independent test of the clients.

**How it showed.** A client that stayed open across a restore reported failed commands as applied. The restore's missing
generation has its own entry.

**Cause.** Even with a new generation, the client resent or refused a pending command that the new history lacked,
although viewers may have seen it applied. It also reported an acknowledged command of the old generation as `saved`.

**Fix.** The session remembers the generation in which it sent its commands. If the next epoch is of another one, those
that it does not list end as `unresolved`, as do acknowledged commands whose frame never arrived.

**Test.** `CommandSessionTest.PendingCommandThatAnotherGenerationLacksHasAnUnknownOutcome`,
`BoundClientTest.CommandWhoseTickMayBeAbandonedIsUnresolved`.

**Cost.** `unresolved` can now occur on an open client. It then has the code `outcome_unknown`.
