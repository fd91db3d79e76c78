# Python's wait returned on a backlog

- **Found by** an independent test of the clients.
- **Symptom.** After `sorted()` had held the GIL for 1.5 s in an arena of 900 balls, 4 of 25 waits ended on a view over 250 ms old.
- **Cause.** The wait ended at the first queued frames, and the controller then competed with their decoding.
- **Fix.** Each gap between two ticks adds to an estimate of the backlog, which a wait also covers. It ends earlier once the view
  advances by under 9 ticks in 100 ms. Its last tick is fixed when its own ticks have arrived, so recurring stalls cannot starve it.
- **Rejected.** Estimating at the call, as TypeScript does: the connection's thread may have applied a first old frame by then.
- **Test.** "a wait ends after the frames that were queued" in tests/e2e/client_lifecycle.test.js, and `TickWaitersTest`.
- **Cost:** After an outage, or in an arena at 20 ticks/s or less, a wait can end 100 ms later.
