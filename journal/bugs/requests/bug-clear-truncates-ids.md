# A clear removed a student whom it did not name

- **Found by** an independent test of the core.
- **Symptom.** `POST roster/clear` with the id 2^32 + 1 cleared offline student 1.
- **Cause.** The gateway narrowed the ids to 32 bits.
- **Fix.** It leaves such ids out, like any other id that names nobody.
- **Test.** `test_roster_clear.py`.
- **Cost.** None.
