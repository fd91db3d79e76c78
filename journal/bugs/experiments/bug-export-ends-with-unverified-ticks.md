# An import lacked the last ticks of `arena export`

**Found by.** A tester of the operator's tools.

**How it showed.** A live arena was exported with 75 ticks and imported with 74. With frozen simulators, 9 of 17 ticks were
imported.

**Cause.** An import keeps verified ticks. `GET /file` waits for their verification, but the command line did not.

**Fix.** The command waits likewise. Ticks that are committed after its start can still end the file without a hash.

**Test.** `LiveExportTest` in `test_imports.py`.

Cost: the export of a running arena takes about 30 ms longer, and 5 s without simulators.
