# The code panel ran no program while its page's gateway was down

**Found by.** An independent test of the fixes to the clients.

**How it showed.** The page stayed Live, but every Run printed "The program could not be started".

**Cause.** Each run loaded the frame and the worker's script from the gateway that had served the page.

**Fix.** The page keeps the script, and the browser caches the frame under a URL that is unique to the page.

Opening the panel loads both, so that the first run needs no gateway either. Firefox caches a failed `import()`, so a panel that
first failed to open never opened; the page now repeats the import under another URL.

**Limits.** Opening the panel needs that gateway, as loading the page does.

**Test.** `tests/e2e/code_panel.test.js`: "a program runs again while the gateway of its page is unreachable", and its
counterpart for the first program; `tests/e2e/firefox.test.js`.

**Cost.** One cache entry for each page that runs a program.
