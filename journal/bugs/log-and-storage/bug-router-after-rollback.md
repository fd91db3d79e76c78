# After a rollback of all disks, routers served or continued abandoned ticks

- **Found by** a test of a case that [the first fix](bug-rollback-with-running-simulators.md) left untried (1), and an independent
  review (2 to 5).

| | Symptom | Cause | Fix |
|---|---|---|---|
| 1 | A router that was cut off until the arena had passed its old tick sent the new history's frame 512 after the abandoned 511 | Neither the term nor the committed tick had gone back | A router subscribes from its newest released tick. If two sources agree on another frame for it, the views are closed |
| 2 | New viewers got the abandoned snapshot from a router that had detected the rollback | It subscribed again to replicas that had not | A router ignores a tick above the leader's committed one that closed before the leader's process started |
| 3 | An open client had no view for as long as the rollback went back | It resumed from its abandoned tick, for which the router waited | The router asks the leader, and answers `conflict` if that tick is not committed |
| 4 | A leader whose monotonic clock had been suspended made routers discard all views | Its start time was converted with the new clock offset | It is converted once per process |
| 5 | As 1, if the replicas' oldest frame was exactly the router's next one | No common frame could be compared | Replicas and relaying routers send the preceding state hash with each frame. A frame that does not continue the released one is ignored, so viewers get a snapshot, as after a later return |

- **Rejected.** Resuming the client at an earlier tick: a view goes back only in a higher generation, and no sequencer knows that
  it should start one. Requiring the repeated frame: a replica that starts from a checkpoint of that tick lacks it, so a snapshot
  would replace frames that hold command results.
- **What remains.** Clients of protocol version 1
  still wait for their tick (`ProtocolVersionOneRollbackTest`, expected to fail; it passes with version 2). By reading, a node that first hears of a leader after its clock's suspension can still discard its views.
- **Tests.** `RollbackWithinGeneration.*`, `test_router_that_returns_after_its_old_tick_continues_no_view`.
- **Cost:** one more frame per renewed subscription, and a watch request if a viewer resumes beyond the last reported tick. A client
  with an abandoned tick must join again. Each frame between nodes has 9 more bytes.
