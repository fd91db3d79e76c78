# A steady stream of revocations got 504 and blamed the disks

**Found by.** An independent test of the operator's tools: at 30 revocations per second through three or five gateways, about two thirds failed on a healthy cluster.

**Cause.** A sequencer reported only that its newest revocation was not on disk yet, which counted against all earlier ones. In a stream, that was true in every report.

**Fix.** While its file is outdated, a sequencer reports the position of the map that the file covers. It sets the flag, with its true position, only if a write has failed or the file is 2 s behind.
Gateways need no change. Afterwards none of 1,200 revocations failed, at 10 to 60 per second.

**Cost.** A sequencer whose write hangs delays a revocation, or `tickarena wait`, by up to 2 s.

**Tests.** `SteadyStreamOfRevocationsIsConfirmed`, and `MemberWhoseWriteStallsDoesNotConfirmARevocation`.
