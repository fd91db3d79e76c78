# In Python, a failed spawn named the rover

- **Found by** an independent test of the clients.
- **Symptom.** `remove_body(ball.id)` after a spawn without effect removed a teacher's rover, and a force for it moved the rover.
- **Cause.** `CommandOutcome.id` was 0 by default, which commands read as the sender's rover.
- **Fix.** It is `None` unless the command was applied, and commands refuse `None` as an id.
- **Test.** `test_outcome_without_an_effect_does_not_name_the_rover`.
- **Cost.** A program that compares such an `id` with 0 must test `status` instead.
