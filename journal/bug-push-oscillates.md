# The Push tool made light bodies oscillate

- **Found by** reading, in an independent test of the clients, and then reproduced in Chromium.
- **Symptom.** A 1 m crate of density 0.5 that was dragged to x=2 swung between -3.8 and 6.8.
- **Cause.** The tool's spring assumed a density of 5, so its gain was ten times too high for the delay of a command.
- **Fix.** The tool pushes at once with the assumed mass, and fetches all masses in the background: when a push of an unknown scene body
  starts, or when any unknown body accelerates faster than the push explains. It then uses the mass of the body and all that are linked
  to it, if that is lower, so a light handle still pulls a heavy body. Scene crates of density 0.1 to 5 are within 1 cm after 2 s.
- **Failed attempts.** The first fix waited for the masses, which lost short drags (bug-client-fix-regressions.md), and was undone.
  Deriving the force limit from the fetched mass let a flung crate of density 0.1 travel 42 m, against 10 m without a fix.
- **Tests.** The four "a push ..." tests in tests/e2e/web.test.js. They check the force, and replace the expected failure "a pushed light
  body settles at the pointer", which depends on the machine's delay.
- **Cost.** A light body still swings until the response arrives: with a delay of 1 s, by 6 m at density 0.5 and 15 m at 0.1.
  A page makes one request for `/objects` per reset or snapshot, and at
  most one per 2 s for spawned bodies. Among 2,000 moving balls, 290 requests within 5 s took a median of 2.4 s, the arena kept 60 ticks/s,
  and a save took 0.7 s instead of 0.3 s. In that arena, 20 of 20 short drags sent a force.
- **Limit.** The spring is tuned for a delay of 150 ms. With three clusters and browsers on two cores, a crate without damping did not
  settle within 30 s at the default density either.
