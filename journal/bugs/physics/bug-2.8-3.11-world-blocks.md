# The world lifted or refused blocks

**Found by.** An independent test of the world, on a real cluster.

**How it showed.** Clearing offline students lifted a block. After 4,096 blocks a removal did nothing.

**Cause.** A clear is logged as `remove_participant` without a block, which also lifts one. The table of blocks was
smaller than the number of participants.

**Fix.** That command keeps a block if the HTTP API sent it. Every id up to 65,536 can be blocked.

**Test.** `WorldProperty.ClearKeepsABlockThatATeacherCanLift` and `LastParticipantIsRemovedAfterAllOthersWereBlocked`.

**Cost.** Engine version 3.
