# 88 bytes of blocks froze the teacher's page

Found by an independent browser test. A stored block declared a billion inputs, and Blockly created each of them when the teacher pressed View.
Lists, joined texts, `else if` branches and parameters all have such a count. Bounding only these failed: 5,000 loose blocks, 3,000 functions or 40,000 comments fit in a
stored program too, and each froze the page for over 20 s. A program may now have about 3,000 attached blocks and inputs, or 600 loose blocks, 200 variables or 75 functions.
The slowest accepted one that was tried took 4.4 s on loaded cores. A larger one [needs a confirmation](bug-large-blocks-do-not-open.md), or is reported as damaged.

A load that failed also left Blockly's undo recording off for the whole page. The editor now restores it.

Test: `web_stored_programs.test.js`.
