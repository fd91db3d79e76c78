# A column fell if it touched a static wall

**Found by.** An independent test of the clients and the physics, on a real cluster.

**How it showed.** An untouched column of 25 to 40 boxes fell within 15 s. With the wall 1 cm away, it stood.

**Cause.** Since bug-flush-wall-collapses.md, its contacts with the wall count as redundant, so it gets the kernels' contacts, which were soft.

**Fix.** That of bug-soft-walls.md. The five columns of the report sink by at most 0.33%.

**Failed attempts.** None.

**Test.** `SettlingProperty.ColumnThatTouchesAStaticWallKeepsItsHeight`, with 20 to 80 boxes: all 30 seeds failed before.

Cost: none beyond that fix.
