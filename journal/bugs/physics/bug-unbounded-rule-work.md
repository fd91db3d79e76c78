# One arena's rules made a tick of a minute

**Found by.** An independent test of the limits, on a real cluster.

**How it showed.** 32 rules of 8 `return_body` actions, on 300 rovers in a full start area, stopped other classes on the same simulator.

**Cause.** Each of the 76,800 actions searched for a free pose, with up to 544 overlap queries.

**Fix.** In engine 5, a body returns once per step, and four rovers per step search. The others return to their own starts, where the stepper pushes them apart.

**Test.** `StartsTest.FewRoversPerStepSearchForRoomAndTheOthersReturnToTheirStarts`.

**Cost.** Engine version 5. Until `finalize-upgrade`, and in replays, engine 4 has the old cost.
