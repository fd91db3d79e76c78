# The web app copied a link that no longer worked

**Found by.** An independent test of the clients.

**How it showed.** After a teacher's token was revoked and replaced, or the token key rotated, "Student link" copied the
earlier link, which got 401.

**Cause.** The page reused a stored link if the arena listed it as valid. That list knows nothing of subjects and keys.

**Fix.** The page sends one request with the stored link, and creates a new link if it is refused.

**Test.** `tests/e2e/web_recovery.test.js`: "the dashboard replaces a stored link whose creator's token was revoked".

**Cost.** One request for each copy.
