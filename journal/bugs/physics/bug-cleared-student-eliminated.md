# A cleared student was eliminated from a round that newcomers could join

**Found by** an independent test: after **Clear offline students** in `collect`, the student returned to `wrong_phase`, and was ranked last.

**Cause.** Every removal of a rover eliminated its player.

**Fix.** With `can_join`, a cleared student stays in the round, like one who is only offline. A match with an `eliminate` action or `remaining_players` still eliminates them, because a player without a rover would outlast the others.

**Regression.** An independent test found that **Remove** then left a cleared student playing, because only the removal of a rover withdrew a player. It now withdraws one without a rover too.

**Second regression.** The same test found that a cleared student kept a race running after all others had finished. Once a player has finished, players without a rover no longer count.
Eliminating cleared students in every race was rejected, because they could not return while the others still drive.

**Cost.** Engine 5 changes. **Tests.** `MatchTest.ClearedStudent*`.
