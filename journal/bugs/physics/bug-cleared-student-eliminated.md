# A cleared student was eliminated from a round that newcomers could join

**Found by** an independent test: after **Clear offline students** in `collect`, the student returned to `wrong_phase`, and was ranked last.

**Cause.** Every removal of a rover eliminated its player.

**Fix.** With `can_join`, a cleared student stays in the round, like one who is only offline. A match with an `eliminate` action or `remaining_players` still eliminates them, because a player without a rover would outlast the others.

**Regression.** An independent test found that **Remove** then left a cleared student playing, because only the removal of a rover withdrew a player. It now withdraws one without a rover too.

**Cost.** Engine 5 changes. Like an offline student, a cleared one keeps a race running until its time limit, **End round** or **Remove**. **Tests.** `MatchTest.ClearedStudent*`.
