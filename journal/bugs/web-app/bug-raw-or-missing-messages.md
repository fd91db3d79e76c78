# Messages were raw, false or missing

**Found by** an independent browser test.

| How it showed | Cause and fix |
|---|---|
| "This arena or experiment no longer exists" for a program; a checksum offset for an import; "has name Python" | One text for each error code. Patterns of the message now select the text first |
| "match.title: expected 1 to 64 bytes" in the scene editor | The messages for files were also used for typed changes, which now get a sentence without a path |
| "Not yours to remove" for one's own rover | `not_permitted` has two causes, which the body's kind tells apart |
| "drive() had no effect", or a toast, after a finish | Commands follow a finish by nature. Only a new key press, or a program that has not played the round, gets the warning |
| Nothing after the removal of a rover, or for Push in a pause | A banner and a toast |

**Limit.** The patterns depend on the servers' wording. An unknown message falls back to its code's text.

**Tests.** `web_messages.test.js`.
