# Saved programs that did not open again, and a wrong error mark

**Found by** an independent browser test; the second was one of its leads.

| How it showed | Cause | Fix |
|---|---|---|
| A teacher link's programs were unreachable after its tab was closed | Each tab is a new participant | **Programs…** lists those of the same link and name, and **Edit** copies one. Storing the identity would leave a teacher's token on a shared computer |
| Blocks above the limit of the load cost were saved, and then "damaged" | Only loading checked the limit | The editor undoes such an edit with a message, which costs the undo history |
| An error in an "else if" condition marked a block of the previous branch | The nearest id line counted | Id lines that are indented further are skipped |

**Tests.** `web_stored_programs.test.js`.
