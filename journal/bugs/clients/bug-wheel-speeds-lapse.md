# Wheel speeds lapsed in a slow sensor loop

In an independent fault test, a loop that read a sensor every 0.2 s drove 2.3 m instead of 6. `Robot` renewed its drive of 40 ticks only in a wait,
which a loop reaches at each 17th read. Every read now renews a drive that is due, in both SDKs.

Tests: sdk/python/tests/test_simulation.py and tests/e2e/simulation.test.js.

## In other waits

**Found by** an independent browser test. Two seconds at 1 m/s gave 1.11 m with `setTimeout()` or `arena.waitForTick()`, 0.42 m with 400 waits of 5 ms, and 3.35 m with 200 of 10 ms.

**Cause.** Only the methods of `Robot` renewed the drive, and each wait was rounded to whole steps by itself.

**Fix.** The C++ core renews the drive until the rover's next drive or move, so neither SDK has that logic. A tick listener was not built: Python has none, and it would keep a program in the page
from finishing. The page ends the renewal with the program. A scheduled drive ends it 24 ticks before its tick; an independent test showed that its submission is too early. A wait's rounding error counts toward the next wait.

**Cost.** The rover of an idle program keeps driving while its client is open, as in a notebook. Steering by keys now ends the program's wheel speeds.

**Tests.** `test_wheel_speeds_last_through_any_wait_until_another_drive_or_a_reset`, `test_short_waits_add_up`, "short waits add up" and "wheel speeds last through a timer".

## A scheduled drive did not end them, and a refused one did

**Found by** an independent test. The core noted a scheduled drive's tick at its submission, forgot it at the next wheel speeds, and kept it after a refusal.

**Fix.** It keeps each scheduled drive until its outcome, and sends no renewal near its tick. The speeds end if that drive may have been applied after their first command.

**Test.** "a scheduled drive ends the wheel speeds that precede its tick, unless it is refused" in tests/e2e/simulation.test.js.
