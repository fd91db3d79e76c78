# Small windows hid results, and lists lost clicks

**Found by** an independent browser test.

| How it showed | Fix |
|---|---|
| At 1366x657, the result or error of Create arena was below the window | It is scrolled into view |
| The roster showed 4 students, because each row wrapped | One line for each, in a taller list |
| At 1280 px, that line broke "Maximiliane" within the word | The buttons wrap if the longest word does not fit beside them |
| A phone's blocks editor was 175 px high | One row of buttons, and output that takes only its lines |
| Sumo's ranking lost 5 of 20 clicks, because a row is replaced when its score changes | No list changes while one of its buttons is pressed |
| The recorder's name field kept the arrow keys | The focus moves to Save |

**Tests.** `web_layout.test.js`.
