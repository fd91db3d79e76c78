# In round 65, most input reports of a class got 429

**Found.** By an independent review, before any release had it: 268 of 300 simultaneous reports were refused.

**Cause.** All students reach the limit of 64 stored rounds together. Each refusal started its own replay to learn which inputs may expire, and a link may have 32 replays. A save that was refused for lack of space started none, so expired inputs kept its space.

**Fix.** The refused changes of an arena share one replay per gateway, which counts against no student or link. A refused save takes part too.

**Cost.** A save beyond a limit gets its refusal only after that replay.

**Tests.** `ProgramRequests.ReportsOfAClassShareOneReplay`, `ProgramRequests.RefusedSaveLetsInputsExpire`.
