# After an interrupted seek, a Python replay named the wrong tick

- **Found by** an independent test of the clients.
- **Symptom.** After Ctrl-C during `seek()`, `tick` was 0 while `time` was 25.8 s, and the queries showed that later state.
- **Cause.** `tick` was assigned only once the view had arrived. A `corrupt_data` error skipped the assignment too.
- **Fix.** On any exception, `seek()` moves the view once toward its previous tick, usually to the keyframe before it, and stores the
  tick that this move returns.
- **Rejected.** Assigning `tick` after each step: Python raises `KeyboardInterrupt` between the native call and the assignment.
- **Test.** `test_interrupted_seek_reports_the_tick_of_the_view` in sdk/python/tests/test_sdk.py, which failed before the fix.
- **Cost.** None.
