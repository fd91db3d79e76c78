# A pendulum stuck to its own post

**Found by.** An independent test of the world, on a real cluster.

**How it showed.** The bob stopped at the post while the CSV reported 6 m/s.

**Cause.** The guard against tunneling ignored that a joint disables the collision.

**Fix.** The guard skips such static bodies.

**Test.** `MechanismProperty.PendulumSwingsThroughItsOwnPost`.

**Cost.** Engine version 3.
