# A rover returned over a small post

**Found by.** An independent review of engine version 3 before its release, on a real cluster.

**How it showed.** With no other free start, `return_rover` put the rover over a post 0.35 m ahead of its center.

**Cause.** The overlap test used only the rover's inscribed circle.

**Fix.** Thirteen inscribed circles cover the outline at the start's angle, except for about 2 cm at the edges and 4 cm
at the corners.

**Test.** `WorldProperty.ReturnedRoverAvoidsASmallBodyWithinItsOutline`.

**Cost.** Changes engine version 3.
