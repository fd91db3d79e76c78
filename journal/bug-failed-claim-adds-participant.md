# A failed claim lists a student twice (open)

- **Found by** an independent review of the fix in bug-join-ignores-failed-claim.md, which caused it.
- **Symptom.** A browser without site data joined an arena with 1,000 rovers. The roster listed its name twice, once offline.
- **Cause.** After the failed claim, the web app joins again. It has only the stored identity of the first join.
- **Fix.** None was built. Passing the identity token in the error was rejected, because programs log errors. The earlier fix
  stays: a join that silently returned no rover was worse.
- **Test.** "without site data, a student whose claim fails is one participant", expected to fail.
- **Cost:** none.
