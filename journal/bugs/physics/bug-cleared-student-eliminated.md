# A cleared student was eliminated from a round that newcomers could join

**Found by** an independent test: after **Clear offline students** in `collect`, the student returned to `wrong_phase`, and was ranked last.

**Cause.** Every removal of a rover eliminated its player.

**Fix.** With `can_join`, a cleared student stays in the round, like one who is only offline. A match with an `eliminate` action or `remaining_players` still eliminates them, because a player without a rover would outlast the others.

**Cost.** Engine 5 changes. **Tests.** `MatchTest.ClearedStudent*`.
