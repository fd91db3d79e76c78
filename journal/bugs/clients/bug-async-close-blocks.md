# `AsyncArena.close()` blocked its event loop

**Found by.** A lead of an independent test of the clients.

**How it showed.** With an unresolved command, the call returned only at its timeout of 5 s.

**Cause.** It was the blocking client's method.

**Fix.** It returns at once. `async with` and the end of the program still wait for earlier commands.

**Test.** `tests/e2e/client_lifecycle.test.js`: "close() of an asyncio client returns while a command is unresolved".

**Cost.** None.
