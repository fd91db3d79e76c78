# A reload at the name form continued as the previous student

**Found by** an independent browser test: the next student saw and overwrote the previous one's program.

**Cause.** Opening a link ignored the tab's identity, but kept it for the reload.

**Fix.** Opening a link deletes it. **Cost.** None. **Test.** `web_drafts.test.js`.
