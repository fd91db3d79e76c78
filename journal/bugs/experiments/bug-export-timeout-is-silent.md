# An export reported success after its wait for verification timed out

**Found by.** An independent review of the fixes to the operator's tools.

**How it showed.** With two simulators frozen, `arena export` printed "Saved 129 ticks" and exited with 0. The import ended at
tick 121, without an acknowledged command.

**Cause.** `ExperimentSource::wait_for_verification` returned the same result after a timeout as after a verification.

**Fix.** It reports the timeout, and its only caller, the export, fails with `unavailable`. Backups do not use it, and suspended
arenas do not wait. Failing before the file is written was rejected: the log must be exportable without simulators.

**Test.** `test_export_needs_no_simulator` in `test_saves.py`. It required exit code 0 after the timeout, which was this bug. It now
requires the error, the file, and a complete import after a repetition.

Cost: without two simulators, the export of a running arena exits with 1, and still replaces the output file.

## The HTTP API

`GET /v1/arenas/{id}/file` answered 200 after the same timeout, and so did the SDKs' export of a whole arena. It now uses
`require_tick`, as saves and forks do, and answers 503. Suspended arenas, saved experiments (the web app's only download), `/history`
and backups do not wait. A parameter that accepts unverified ticks was rejected, since the command line already writes that file.

**Test.** `UnverifiedDownloadTest`, which was an expected failure.

**Cost.** While a running arena gets no hash, the SDKs cannot download its whole history as a file. They retry for 15 s. An arena
that is suspended for crashes during the wait needs one repetition.

## Full disks

An independent test of the operator's tools exported an arena that full disks had paused. The command exited with 0 at once, and the
import lacked 6 and 7 acknowledged commands. `is_running_arena()` did not list the new state `paused`. It does now.

**Test.** `PausedExportTest`, which failed before the fix.

**Cost.** Such an export takes 5 s longer, and exits with 1 after writing the file. A backup has all acknowledged commands too.
