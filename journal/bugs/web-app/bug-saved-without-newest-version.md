# The page said "saved" for text that the servers lacked, and lost edits

Found by an independent browser test: after a lost response and an undo, after a deletion, and after another device's save, the page still said "saved".
A reload then replaced the text, or created the deleted program again. Blocks that an example replaced while offline were in no version, and Ctrl+Z threw.

"Saved" compared the draft with the last response, and a text that was being sent lived only in one tab's memory. [draft-sync.md](../../draft-sync.md) has the
design that replaced this. Loading blocks is now an entry of the undo stack, whose earlier entries named blocks that no longer existed.

The cost is one read every 10 s for each editor that is on a screen, and one after each save.

Tests: `program_sync.test.js` (1,200 seeded runs against a model) and `web_stored_programs.test.js`.
