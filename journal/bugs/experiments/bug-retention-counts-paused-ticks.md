# The manual misnamed what `history_hours` counts

- **Found by** an independent test of the operator's tools.
- **Symptom.** A lesson that was paused and left open for more than `history_hours` was trimmed, although the manual
  spoke of simulated time, which stands still in a pause.
- **Cause.** The setting counts ticks. Paused ticks take disk space and carry commands, and the window for resolving a
  command's outcome is stated in ticks too, so the manual was wrong.
- **Fix.** backup.md and configuration.md now say that paused ticks count. The code is unchanged.
- **Test.** None, since no behavior changed.
- **Cost.** None.
