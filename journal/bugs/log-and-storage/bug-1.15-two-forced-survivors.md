# The shorter log of two forced survivors won

**Found by** the simulation (seed 40066354 at 36f88df).

**Symptom.** The better survivor discarded its log milliseconds after a replacement had answered the other.

**Cause.** The generation started with the first answer, before the cluster map had linked the survivors.

**Fix.** It starts after 1 s without a new responder. `log status` now reports a cancellation, and the simulation fails
if a request ends without that report.

**Tests.** `LostMajority.BetterOfTwoForcedSurvivorsWinsAlthoughItIsLinkedLater` and `CancelledForcedRecoveryIsReported`.
`QuarantineIsUsedWhileTheSurvivorIsDown` had relied on winning the race, and starts its third member later.

**Cost.** A forced recovery takes at least 1 s longer.
