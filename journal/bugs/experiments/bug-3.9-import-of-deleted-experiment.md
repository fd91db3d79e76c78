# A repeated import confirmed an experiment that did not exist

- **Found by** independent tests of the world and of the HTTP API.
- **Symptom.** After experiment 1 of an import was deleted and another saved, importing the file again answered 201.
- **Cause.** The job checked that the arena had some experiment.
- **Fix.** It reads the last tick of experiment 1, and answers `conflict` if that is gone.
- **Test.** `test_imports.py`: `test_repeated_import_does_not_confirm_a_deleted_experiment`.
- **Cost.** None known.
