# An inelastic impact added energy without any joint

**Found by.** An independent test of the clients and the physics, on a real cluster.

**How it showed.** A crate that struck small boxes at 8 to 20 m/s left them with 9 to 14% more energy.

**Cause.** In all 13 scenes that I traced, the energy arose in the kernels, after the exact impacts. Probably the push-out of a deep
overlap wedges a body out, and the relaxation cannot pull it back. The iterations of bug-soft-walls.md made it worse.

**Fix.** After each relaxation, `EnergyLimiter` scales the velocity changes of an island so that it has no more kinetic energy than free
motion gives. That conserves momentum. It covers refined islands without a joint or a moving kinematic body.

| Seeded scenes | Before | With the iterations | Now |
|---|---|---|---|
| 8,000 impacts at 3 to 30 m/s: gained over 2%; the worst | 70; 72% | 90; 253% | 0; 0.8% |
| 800 bins: gained over 2 mm of height; awake after 15 s | 66; 11 | 6; 13 | 0; 13 |
| 400 bins of bodies that start inside each other: greatest speed | 19 m/s | 30 m/s | 9 m/s |

**Failed attempts.** None.

**Test.** `EnergyProperty.FastInelasticImpactOnSmallBoxesAddsNoEnergyAndKeepsMomentum`: 61 failures in 600 seeds before.

**Not a bug.** The same report had two elastic gliders at a wall, which kept 36%, 9% and 14.4% of their energy. The light one would
need 100, 200 and 158 m/s, and those fractions are the squares of the limit of 60 m/s over these speeds. Below it they keep their
energy (`ElasticGlidersAtAWallKeepTheirEnergyBelowTheSpeedLimit`).

Cost: changes engine version 3; docs/performance.md has the step times.
