# The Push tool made light bodies oscillate

- **Found by** reading, in an independent test of the clients, and then reproduced in Chromium.
- **Symptom.** A 1 m crate of density 0.5 that was dragged to x=2 swung between -3.8 and 6.8.
- **Cause.** The tool's spring assumed a density of 5, so its gain was ten times too high for the delay of a command.
- **First attempt.** The page fetches the masses when it does not know that of the pushed body, and uses it if it is lower.
  The crate then stayed within 1 cm.
- **Test.** "a pushed light body settles at the pointer" in tests/e2e/web.test.js, which is expected to fail.
- **Cost:** Such a push makes one request for `/objects`, and waits up to 1 s for it. Without an answer, it assumes the density as before.

**Undone.** The request for masses delayed pushes (bug-client-fix-regressions.md), so the bug is open.

**Second attempt, undone.** a72adad9 pushed at once and lowered the force when the masses arrived. Crates of density 0.1 to 5 settled
within 2 s, but with a 1 s response they first swung by 6 to 15 m. An independent review showed that the requests of 200 students got a
teacher's save refused with `rate_limited` in 3 of 6 bursts, and that a loaded tray stopped 0.83 m from the pointer instead of 0.29 m.

**Fixed** by the `drag` command of engine version 4 (world-version-4.md).
