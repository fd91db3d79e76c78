# A browser test's program was inserted before the starter program

**Found by** one failure of "practice is private" on loaded cores: the output was right, but the rover ended at x = -15.0 instead of -14.0, after 31 s.

**Cause, inferred.** Offline, the test's program followed by the maze's starter program ends at exactly that position, after 20 s. Playwright's `fill()` selects text only in the DOM,
and CodeMirror can restore its own selection before the insertion. About 1,000 further calls under load did not repeat it.

**Fix.** The tests select with the editor's own shortcut, in `replaceProgram()`. No assertion has changed. The test then passed 30 of 30 runs, three at a time on two cores.
