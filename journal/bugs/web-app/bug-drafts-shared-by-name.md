# Students with one name read and overwrote each other's programs

Found by an independent browser test. A second Sam opened his link for another device on the first Sam's computer. He saw her program, which was saved
into his account, and his text later became her newest version. Also, the next student who opened the class link in a tab was the previous one.

A guest's drafts were keyed by name, so that they would outlast a link. They are now keyed by the participant's subject. Drafts of the same name that was typed
in this browser are only offered, in Examples, and never to a personal link. The cost: after the teacher replaces a link, a student fetches the draft from Examples.

The items of 0.4.0 are read and never written, so a rollback finds them. The only sign of their author is the origin that each participant's save has left.
A draft is imported by the participant whose origin has its text or is the only one, or, if it was never saved, by whoever types that name here.

A tab's identity now survives only a reload. A first attempt marked the history entry, but Chromium keeps an entry's state when the same link is opened again.
Pressing Enter in the address bar is a reload, so the header also has "Not you?".

Tests: `web_drafts.test.js`.
