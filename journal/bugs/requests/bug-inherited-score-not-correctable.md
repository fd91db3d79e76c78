# A score that a fork has inherited cannot be corrected (open)

**Found by** an independent test of the world: the results list the player, and `adjust_score` with that id gets 409.

**Cause.** A fork adds 2^20 to its source's participant ids. The results print them modulo 2^20, and the action accepts only ids below that.

**Expected failure.** "a score that a fork has inherited can be corrected" in `world_rules.test.js`.
