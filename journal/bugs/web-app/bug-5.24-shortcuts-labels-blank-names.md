# A dead shortcut, clipped axis labels and blank names

**Found by.** An independent test of the web app in Chromium.

**How it showed.** `K` did nothing after the slider was dragged. A six-digit axis label began 10.6 px outside
its plot. Names of only spaces were accepted.

**Cause.** A focused slider counted as typing. The axis had a fixed width. The gateway refused only empty
names.

**Fix.** Shortcuts work on the slider, and the axis is as wide as its labels. The gateway refuses a new name
of an arena, experiment or participant that has no visible character. Imports, restores and a fork's default
name keep stored names.

**Test.** `tests/e2e/web_recording.test.js`, "shortcuts work", and `web_requests.test.js`, "blank names". They
fail on 0.2.0.

**Cost.** Requests with a blank name now get 400.
