# A taut bridge threw its load

**Found by.** An independent review, on a real cluster, of the fixes in bug-soft-walls.md, bug-pendulum-bounces-early.md and
bug-moving-row-rebounds.md.

**How it showed.** Crates exceeded 25 m/s on 22 of 120 bridges, and on 11 before those fixes.

**Cause.** The kernels stretched the joints, and the mechanism solver closed them.

**Fix.** The energy limits cover passive joints, and a mechanism with contacts and an open joint: none of 120.

**Failed attempt.** Limiting only the kernels' energy left 18 bridges.

**Test.** `EnergyProperty.TautBridgeDoesNotThrowItsLoad` failed before.

Cost: changes engine version 3.
