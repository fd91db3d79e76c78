# Wheel speeds lapsed in a slow sensor loop

In an independent fault test, a loop that read a sensor every 0.2 s drove 2.3 m instead of 6. `Robot` renewed its drive of 40 ticks only in a wait,
which a loop reaches at each 17th read. Every read now renews a drive that is due, in both SDKs.

Tests: sdk/python/tests/test_simulation.py and tests/e2e/simulation.test.js.
