# The code panel ran no program while its page's gateway was down

**Found by.** An independent test of the fixes to the clients.

**How it showed.** The page stayed Live, but every Run printed "The program could not be started".

**Cause.** Each run loaded the frame and the worker's script from the gateway that had served the page.

**Fix.** The page keeps the script, and the browser caches the frame under a URL that is unique to the page.

**Limits.** Opening the panel and the first run on a page still need that gateway.

**Test.** `tests/e2e/code_panel.test.js`: "a program runs again while the gateway of its page is unreachable".

**Cost.** One cache entry for each page that runs a program.
