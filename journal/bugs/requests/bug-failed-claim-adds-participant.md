# A failed claim lists a student twice

- **Found by** an independent review of the fix in bug-join-ignores-failed-claim.md, which caused it.
- **Symptom.** A browser without site data joined an arena with 1,000 rovers. The roster listed its name twice, once offline.
- **Cause.** After the failed claim, the web app joins again. It has only the stored identity of the first join.
- **Fix.** In a browser, the SDK keeps an identity in memory if `localStorage` refuses it, so every repetition of a join finds it.
- **Rejected.** Passing the identity token in the error, because programs log errors.
- **Test.** "without site data, a student whose claim fails is one participant" in tests/e2e/web_join.test.js.
- **Cost.** Two joins of one page with the same link and name are one participant without site data too.
