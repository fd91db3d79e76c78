# The lesson's browser test failed now and then

- **Found by** a run of the full checks.
- **Symptom.** The spectator never became live, because the test had given it the student link.
- **Cause.** The test replaced the clipboard of the dashboard page while Open was reloading it. The first link then
  arrived during the second copy.
- **Fix.** The test waits for the teacher's page first. Six loops of these steps all failed before, and passed 171 times
  afterwards.
- **Test.** `lesson.test.js`.
- **Cost.** None.
