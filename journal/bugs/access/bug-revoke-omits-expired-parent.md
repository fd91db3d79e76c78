# The confirmation of Revoke omitted the descendants of an expired link

- **Found by** an independent test of the clients.
- **Symptom.** Link A made B, which made C and expired. Revoking A disconnected C's students, whom the confirmation had not named.
- **Cause.** The page follows `parent_id` through the list of links, which omits expired ones.
- **Fix.** For a teacher link, it also names the links whose parent is newer and not listed, with their descendants and people.
- **Test.** "the confirmation of Revoke names those who joined through an expired link" in tests/e2e/web_controls.test.js.
- **Cost:** The page cannot know that parent's origin, so it says "may", and can name links that stay.
