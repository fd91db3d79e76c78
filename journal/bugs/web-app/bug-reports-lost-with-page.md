# Results omitted a program if its page was left during an outage

**Found by** an independent fault test, which froze the page's gateway during a round.

**Cause.** Unsent reports of programs and keys were only in the page's memory.

**Fix.** The browser stores each report until it is answered, with the program's text while that has no version. A later page of that participant repeats it, for such a text once **Code** is opened.

**Cost.** Up to 32 reports in the browser's storage. The report of a student who never returns stays unsent. **Test.** `web_stored_programs.test.js`.

An independent test showed that a program's report was repeated only once the student opened Code, whose panel saves the text. A page with such a report now starts that panel hidden.
The test opens Code only after it has seen the report.
