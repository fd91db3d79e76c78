# A move was blocked on an open floor after a late command

**Found by** an independent fault test, which froze a client while a teacher paused and stepped the world. 15 of 744 moves ended as `blocked`, up to 2.5 m from their targets.

**Cause.** The first reading of a late drive shows a rover that still rests or moves the other way. It counted as a stall for 60 steps of the delay, none of which ran under that drive.
The next prompt command lowered the threshold to 45 again.

**Fix.** A reading counts for at most twice the period that was expected when its drive was sent. None of 740 moves failed in the same test, run at the same time.

**Cost.** At an obstacle, a sudden long delay no longer brings `blocked` sooner.

**Test.** `RoverMotionFaults.DelayOfADriveIsNoStallWhileTheRoverMovesTheOtherWay`. Pauses alone did not show it there.
