# On a slow connection, the editor opened JavaScript instead of the student's program

`web_languages.test.js` timed out now and then on loaded cores. Nine runs, with busy loops on its two cores or with the nodes stopped for up to 2.6 s at a time, did not repeat that.
Reading its waits found one that depends on time: on a new device the editor waits 2 s for the list of programs, and then stayed with JavaScript for good, so the stored blocks never appeared.
Delaying that response gives the same timeout.

A late list now opens its language, unless the student has chosen one, edited or run something. The test delays the response on purpose.
