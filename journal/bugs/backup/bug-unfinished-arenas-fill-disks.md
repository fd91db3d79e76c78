# A restore of large arenas filled the disks with unfinished copies

- **Found by** an independent fault test.
- **Symptom.** With `local_period_s = 0`, 12 arenas of 18 MB did not restore into disks of 256 MiB. No arena was finished, and repetitions made no progress.
- **Cause.** The command uploaded 8 to 48 arenas at a time, whatever their size, and only a finished arena moves to the object store.
- **Fix.** Each leader states its free disk space in the listing. The arenas in progress take at most an eighth of the lowest, and a larger one is uploaded alone.
- **Rejected.** A fixed window: an arena's blobs are uploaded in sequence, so it would slow every restore of large arenas, also into large disks.
- **Test.** `test_restore_window.py`, which failed before the fix.
- **Cost.** One field in each node's report. Leaders of 0.4.0 state nothing, and then there is no limit. A single arena must still fit.
