# Faults of the code panel

**Found by.** An independent test of the web app in Chromium.

**How it showed.** A loop that grew an array crashed the tab. Programs shared IndexedDB and caches. Errors of
`enableSensors` could not be caught. Run never ended on a closed page. Tab left the editor, so the next keys
drove. A first opening during an outage broke the layout.

**Cause.** The worker had the page's origin and process. An error of a forwarded call ended the program. A run
waited for a `close` event that had passed. Tab had no binding. Vite does not request a failed style sheet
again.

**Fix.** The worker runs in a sandboxed frame, which has an opaque origin and, in desktop Chromium, its own
process; missed heartbeats report a crash. Forwarded calls reject, and sensor options are checked
synchronously. Run checks the status, Tab indents, and the style sheet loads with the page. The fix first
seemed not to work: Playwright reported the crash as the page's, and Puppeteer's default arguments disable the
process isolation. A loop of small objects ended with a RangeError after 42 s with the default heap size. In Firefox,
killing the process that holds a program's 800 MB also ends the page. `tests/e2e/firefox.test.js` shows that, and is expected to
fail. No fix was built: a page cannot limit a worker's memory, and a deployment has no second site for the frame.

The opaque origin removed `crypto.randomUUID()`, which the worker now provides itself.

**Test.** `tests/e2e/web_programs.test.js`. Its tests fail on 0.2.0.

**Cost.** A crash is reported after about 9 s. Keyboard users leave the editor with Escape, then Tab. The
gateway serves the program's policy for another path, so the web app and the binary must be of one release.
