# An export reported success after its wait for verification timed out

**Found by.** An independent review of the fixes to the operator's tools.

**How it showed.** With two simulators frozen, `arena export` printed "Saved 129 ticks" and exited with 0. The import ended at
tick 121, without an acknowledged command.

**Cause.** `ExperimentSource::wait_for_verification` returned the same result after a timeout as after a verification.

**Fix.** It reports the timeout, and its only caller, the export, fails with `unavailable`. Backups do not use it, and suspended
arenas do not wait. Failing before the file is written was rejected: the log must be exportable without simulators.

**Test.** `test_export_needs_no_simulator` in `test_saves.py`. It required exit code 0 after the timeout, which was this bug. It now
requires the error, the file, and a complete import after a repetition.

**Still open.** `GET /v1/arenas/{id}/file` answers 200 after the same timeout (`UnverifiedDownloadTest`, an expected failure). Its
response cannot be both an error and the file. `require_tick` would refuse it without simulators; that was not tried.

Cost: without two simulators, the export of a running arena exits with 1, and still replaces the output file.
