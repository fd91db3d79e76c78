# A second tab stored a run's text again

**Found by** an independent browser test: after one tab's saves had failed and a second tab had opened, Results listed "v2; v4" for one run.

**Cause.** Any tab sends the pending texts, but only that tab learns their versions. The other one then saved each text again to get a version.

**Fix.** It first searches the versions that were stored since its **Run**. **Cost.** One read for each of them, in that case only.

**Test.** "runs that another tab has saved are not stored again" in `program_sync.test.js`.
