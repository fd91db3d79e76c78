# A heavy ball on a chain gained energy at a wall

**Found by.** An independent review, on a real cluster, of the fixes in bug-soft-walls.md, bug-pendulum-bounces-early.md and
bug-moving-row-rebounds.md.

**How it showed.** The energy reached 2.5 times its initial value, and still 1.88 times after the fix in
bug-taut-bridge-throws-load.md.

**Cause.** The kernels stretch the chain while it touches the wall. The mechanism solver then closes the joints, and limited the
energy of that only while the chain had a contact.

**Fix.** The limit also applies without a contact, while a joint is open by over 2 mm. Of 240 random scenes, none instead of 15
gain over 1 J/kg, and none instead of 5 exceed their initial energy by 2%. The greatest rise is 0.96 instead of 56 J/kg.

With 40 seeds for each of 24 other families of scenes, the only ones with a worse case were linkages (gain: 1 worse, 2 better;
loss: 1 worse), bridges (loss: 2 worse, 2 better) and stirred bins (final speed: 1 worse).

**Test.** `EnergyProperty.WreckingBallOnAChainGainsLittleEnergy` failed before.

**Still open.** 14 of the 240 regain 0.2 to 1 J/kg, probably because closing a joint lifts the ball
(`KnownError.WreckingBallOnAChainRegainsEnergy`).

Cost: changes engine version 3.
