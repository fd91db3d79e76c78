# Opposite forces did not cancel

**Found by.** An independent test of the world, on a real cluster.

**How it showed.** Two students pushed a light ball with +1,000 N and -1,000 N, and it left at 60 m/s.

**Cause.** The running sum was capped after each force.

**Fix.** The world adds the held forces of a body in 64 bits and applies the sum once.

**Test.** `WorldProperty.ForcesOfSeveralSendersAddUpBeforeTheCap`. Like the other tests of engine version 3, it fails
with `TICKARENA_TEST_ENGINE_VERSION=2`.

**Cost.** Engine version 3.
