# Gymnasium gave no reward for a goal, and Python measured a range at NaN

**Found by** an independent test: an agent won `football` 5:0 without any reward. `measure_range(nan)` returned 100.

**Cause.** The reward read only the player's score, and goals count for a team. Python lacked TypeScript's check of the arguments.

**Fix.** With teams, the reward is the change of the team's score, which includes the player's. NaN raises `invalid_argument`.

**Cost.** None. **Tests.** `check_gymnasium.py`, `test_bad_input_names_its_cause`.
