# What "saved" means in the code panel

## Problem

An independent browser test found four ways in which the page said "saved" wrongly or lost an edit. Each came from state that only one tab's memory had:
a request without a response, or a text waiting for the network. Nothing looked at the servers again after a save.

## Options

| Question | Option | Result |
|---|---|---|
| A save without a response | Read the newest version, and compare | Not built. The request may arrive after the read |
| | Record the text as pending before it is sent, and repeat it until it is answered | Chosen. A late copy then has an old base version, and is refused |
| Several tabs | A lock | Not built. Web Locks need HTTPS, and `tickarena up` serves HTTP |
| | Any tab sends the first pending text, and applies a response only if the state is unchanged | Chosen. The servers recognize equal text |
| Another device's save or deletion | A message on the arena's connection | Not built. It is a change of the protocol, for a rare event |
| | Read the newest version every 10 s while the editor is on the screen, and at each focus | Chosen. At most 0.1 reads per second and student |
| A missing program | Save it again | What 0.4.0 did. It undoes a deletion |
| | Save it again only if the log generation has changed | Chosen. That tells a restore from a deletion |

The first version read before every write. A tab that is being closed can send only one request, so an edit is now sent first, and the read follows a refusal.

The text and its state are separate items of `localStorage`, which has no transactions: a tab that records a response must not overwrite a keystroke of another.
`program_sync.test.js` shares one storage between a device's tabs, so it does not model the milliseconds that a browser takes to show a write to another process.
