# The rover still moved after "Stopped."

- **Found by** an independent test of the fix of bug 3.19.
- **Symptom.** It continued at 7.5 m/s if the teacher paused during the braking, and at 9.6 m/s if the program held 16 forces.
- **Cause.** A paused pose counted as rest, which released the brake. As a 17th hold, the brake failed with `quota_exceeded`.
- **Fix.** The page checks for a pause after the wait too, and repeats a brake that exceeded the quota.
- **Test.** "a pause during the braking" and "a program that holds 16 forces" in tests/e2e/web_programs.test.js.
- **Cost:** "Stopped." waits until the participant has a free hold, usually for 200 ms.
