# A fast ball stopped beyond a sharp corner

**Found by.** An independent review of engine version 3 before its release, on a real cluster.

**How it showed.** A ball that missed the tip of a ramp by 4 cm lost up to 0.68 m of its path.

**Cause.** Moving the ramp's edges out by 12.5 mm extended its tip by 0.33 m.

**Fix.** The parallel rays of [the seam fix](bug-crushed-ball-seam.md) leave the polygon unchanged.

**Test.** `ImpactSequenceProperty.FastBallPassesASharpCorner`.

**Cost.** As for [the seam fix](bug-crushed-ball-seam.md).
