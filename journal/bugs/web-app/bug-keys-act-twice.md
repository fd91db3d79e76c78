# Keys meant for a dialog or an editor drove the rover, and one key had two effects

Found by an independent browser test. Down in the Results or Names dialog gave the teacher a rover and a team. An arrow key in the blocks editor drove the student's
rover and marked "used keys". On an AZERTY keyboard, "-" zoomed out and also selected Remove, so the next click deleted an object.

Shortcuts skipped only form fields. They now also skip the editors and any time at which a dialog is open, since the focus leaves a dialog when its button is replaced.
Some shortcuts match a key's character and others its position; the first that acts now consumes the event.

Tests: `web_input.test.js`.
