# A reset ended the plot and the CSV

**Found by.** An independent test of the web app in Chromium.

**How it showed.** After a Reset within a recording, a moving rover plotted as still, and the CSV lacked its
later rows.

**Cause.** A reset gives every body a new id, and the page measured only the id that was clicked.

**Fix.** Where a body's rows begin or end inside the range, `reset_tracking.ts` compares the two ticks. If no
id survives, it continues with the same owner's rover, or with the scene's body of the same index. If that
index is ambiguous it does not guess. A note names the resets and any part of the range without rows.
`first_scene_body_id` looked like the way to the index, but the world sets it only for scenes with names. The
SDKs and the command line still measure the ids that they are given.

**Test.** `tests/e2e/web_recording.test.js`, "plots and CSV follow". It fails on 0.2.0.

**Cost.** One more replay pass over the rest of the range for each reset and body. Not measured.

**Failed attempt.** The first version left the replay's view at the compared tick until the next frame, so the
timeline showed that tick's time for a frame. `web_controls.test.js` failed on it under load. The view is now
moved back at once.
