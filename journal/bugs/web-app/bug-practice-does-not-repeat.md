# Practice does not repeat itself (open)

**Found by** an independent browser test: three runs of one program ended at x = -12.82, -12.50 and -12.39.

**Cause.** The practice scene runs in real time from its reset, also while the program loads and computes.

**Expected failure.** "a program in practice starts at the scene's first step" in `web_languages.test.js`.
