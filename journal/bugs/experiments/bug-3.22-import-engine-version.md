# An import labelled old ticks with the newest engine version

- **Found by** an independent test of the world.
- **Symptom.** An excerpt of an import, with only ticks of engine version 1, was exported as version 2, so release 0.1.0
  refused it.
- **Cause.** The importer stored no upgrades.
- **Fix.** Its replay observes each upgrade, and uploads it with the segment that has its tick. Earlier imports keep
  their label. Reading the version before the replay has validated the first state would have reached an assertion.
- **Test.** `test_imports.py`: `test_import_keeps_the_engine_version_of_each_tick`.
- **Cost.** A new field in log entries of format version 2.
