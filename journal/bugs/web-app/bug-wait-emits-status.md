# A wait emitted a status event

**Found by** an independent browser test: after a long computation, `waitForTick()` gave a program's `status` listener "live" without an earlier "stale".

**Cause.** The wait read `status` to detect a closed client, and that getter records that the program has seen an expired view.

**Fix.** The caller passes whether it is closed. **Cost.** None. **Test.** `program_arena.test.js`.
