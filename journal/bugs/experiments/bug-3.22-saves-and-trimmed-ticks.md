# Saves returned another range, or a final error

**Found by.** Independent tests of retention and of the operator's tools.

**Symptom.** A save without an end returned an earlier, shorter experiment. Without simulators a save got 400, or a
shorter range. For trimmed ticks, a repeated save got 400 and `arena log` printed nothing.

**Cause.** An experiment did not record whether its request named the end. The wait for verification continued after its
timeout. The range was checked before the repetition, and `arena log` clamped it.

**Fix.** An experiment stores `has_explicit_end`. The timeout is `unavailable`. A repetition is looked up first, and
`arena log` fails for ticks before the history.

**Test.** `test_saves.py`, and `test_restored_records.py` for the repeated save. A trim needs a day of ticks, so that test
raises `first_tick` in a backup. Release 0.2.0 answers its repeated save with 400.

**Cost.** One stored field.
