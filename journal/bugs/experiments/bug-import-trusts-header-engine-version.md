# An import took its engine version from the file's header

**Found by.** An independent test of the core, with a [mislabelled export](bug-stale-engine-version-after-wait.md).

**How it showed.** The imported arena and its experiment had `engine_version` 2 for ticks of version 3. An independent review
showed the reverse with a correct header: it describes the file's last tick, and an import omits an unverified upgrade.

**Cause.** An import creates its arena before it has replayed the whole file, and never replaced the header's version.

**Fix.** The upload of the last segment carries the version that replayed the last tick. The arena is invisible until then.
Arenas that were imported earlier keep their label, and `replay --json` of a file still prints that of its header.

**Test.** `ExperimentFile.ImportHasTheEngineVersionOfItsReplay`.

**Cost.** One new field, `UploadBlobRequest.engine_version`, in that request and its log entry. Entries without it apply as before.
