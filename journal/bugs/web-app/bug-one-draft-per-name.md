# A lesson overwrote the previous lesson's program

The draft's key was the name alone. It is now the identity and the arena. A guest's subject changes with each link, so keying guests by subject
would lose the draft when a teacher replaces the link; guests are keyed by role and name. The old item is the default of every arena and is never written.
Starting a new arena from the latest draft would have hidden that item after one edit, so other arenas' drafts are listed in Examples instead. Tests: `web_drafts.test.js`.
