# 88 bytes of blocks froze the teacher's page

Found by an independent browser test. A stored block declared a billion inputs, and Blockly created each of them when the teacher pressed View.
Lists, joined texts and `else if` branches all have such a count. A program may now declare 2,000 inputs in all, or it is reported as damaged and can only be downloaded.

A load that failed also left Blockly's undo recording off for the whole page. The editor now restores it.

Test: `web_stored_programs.test.js`.
