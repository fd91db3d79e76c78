# A move was blocked on an open floor after a late command

**Found by** an independent fault test, which froze a client while a teacher paused and stepped the world. 15 of 744 moves ended as `blocked`, up to 2.5 m from their targets.

**Cause.** The first reading of a late drive shows a rover that still rests or moves the other way. It counted as a stall for 60 steps of the delay, none of which ran under that drive.
The next prompt command lowered the threshold to 45 again.

**Fix.** A reading counts for at most twice the period that was expected when its drive was sent. None of 740 moves failed in the same test, run at the same time.

**Cost.** At an obstacle, a sudden long delay no longer brings `blocked` sooner.

**Test.** `RoverMotionFaults.DelayOfADriveIsNoStallWhileTheRoverMovesTheOtherWay`. Pauses alone did not show it there.

## After several late commands in a row

**Found by** an independent fault test, which froze the client three times in quick succession: 11 of 1,006 moves ended as `blocked` on their line, up to 6.8 m from their targets.

**Cause.** The first late drive raises the expected period, so the second one counted for 60 steps again, and the next prompt command lowered the threshold to 45.

**Fix.** The threshold is four times the longest period since the stall began. None of 761 moves ended so in the same test, and all 225 moves into a wall ended as `blocked`.
One of the 761 ended beside its line, with the trace of a collision: a scene without `bodies` has outer walls 9.8 m from its center, whatever its `bounds`. With `"bodies": []`, all 839 moves arrived.

**Cost.** A late command at an obstacle delays `blocked`: by up to 1.3 s for one, and by up to four times their delay for several.

**Tests.** `RoverMotionFaults.ArrivesAfterConsecutiveDelayedCommands` and `WallBlocksAfterConsecutiveDelayedCommands`.
