# Stop did not brake wheel speeds that were set during the countdown

**Found by** an independent browser test: the rover moved 3.8 m after Stop instead of 0.5 m.

**Cause.** The page forgets a drive that has failed, but the core renews wheel speeds whatever their first outcome.

**Fix.** The page remembers such a drive in any case.

**Test.** "Stop brakes wheel speeds that were set before the round" in `web_programs.test.js`.
