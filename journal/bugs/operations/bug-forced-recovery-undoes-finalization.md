# After a forced recovery that lost the finalization, no arena could be created

**Found by.** An independent fault test.

**How it showed.** The surviving sequencer had been down during `finalize-upgrade`. `status` and `wait` succeeded, and every creation got 504.

**Cause.** The controller took the reported cluster version only from sequencers. The gateways kept the newer one and sent scenes of an engine that the leaders refused.

**Fix.** It takes the version from any node if all registered nodes support it, which is the condition of a finalization.

**Test.** `RollingUpgrade.FinalizationOutlastsAForcedRecoveryOnASequencerThatMissedIt`.
